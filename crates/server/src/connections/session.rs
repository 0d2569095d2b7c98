//! The state of authenticated connections that other tasks read.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Instant;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use muster_plan::DefinitionId;
use muster_protocol::{
    DeviceId, ErrorCode, NodeMultiplexer, ServerMessage, StreamId, StreamState, SubscriptionId,
    WireError,
};
use muster_views::PendingMessage;
use tokio::sync::{Notify, SetOnce, mpsc};

use crate::auth::Token;
use crate::connections::catalog_delivery::CatalogDelivery;
use crate::device_history::DeviceHistory;
use crate::device_records::DeviceActivity;
use crate::effects::SessionEffects;
use crate::error::{Refusal, create_error};
use crate::operations::waits::BlockedWrite;
use crate::placement::Profile;
use crate::placement::warm_views::HintState;
use crate::sets::SetInput;

/// Holds an error for every subscription and a reply for every push, with room to spare.
const OUTBOX_SIZE: usize = 4096;

/// Locks a mutex whose data stays consistent if another thread panics.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) struct Session {
    pub id: u64,
    pub device_id: DeviceId,
    /// A replacement has the same subject and shard key.
    pub token: ArcSwap<Token>,
    pub token_refreshed: Notify,
    pub shard_key: Option<String>,
    pub profile: Profile,
    pub partition_index: usize,
    pub opened_at: Instant,
    /// By `decided_at_us`, the claims under which earlier connections pushed the writes of a receipt.
    pub decision_claims: Mutex<std::collections::BTreeMap<i64, muster_plan::JsonObject>>,
    /// The streams as the device reported them when it connected.
    pub streams: Vec<StreamState>,
    /// The epoch of the device's last checkpoint when it connected.
    pub known_epoch: OnceLock<u64>,
    pub history: DeviceHistory,
    /// It opened while it had to wait for the declaration of a restore, so no subscription is answered.
    pub is_held: AtomicBool,
    /// That of the device's first replay in this session.
    pub lost_after_us: OnceLock<i64>,
    pub effects: SessionEffects,
    /// The id under which the query of each was deployed.
    pub subscriptions: Mutex<HashMap<SubscriptionId, DefinitionId>>,
    /// The checkpoints that were written to the socket and not acknowledged.
    pub unacknowledged_count: AtomicU64,
    /// The same for bytes of set data.
    pub unacknowledged_set_bytes: AtomicU64,
    /// The mutations in pushes that are not answered yet.
    pub queued_mutation_count: AtomicUsize,
    /// Why the last push was not committed.
    pub push_error: Mutex<Option<String>>,
    pub blocked_write: Mutex<Option<BlockedWrite>>,
    pub hint: Mutex<HintState>,
    pub activity: Mutex<DeviceActivity>,
    pub catalog_delivery: CatalogDelivery,
    pub attachments: crate::attachments::SessionAttachments,
    /// A blocking thread holds it while it encodes a large message, so no task may block on it.
    pub multiplexer: tokio::sync::Mutex<NodeMultiplexer>,
    /// The device has sent something after which `multiplexer` may have a frame.
    pub multiplexer_input: Notify,
    outbox: mpsc::Sender<Box<PendingMessage>>,
    set_inputs: mpsc::Sender<Box<SetInput>>,
    refusal: SetOnce<Refusal>,
}

/// The receiving ends, which the connection's task reads.
pub(crate) struct SessionQueues {
    pub outbox: mpsc::Receiver<Box<PendingMessage>>,
    pub set_inputs: mpsc::Receiver<Box<SetInput>>,
}

impl Session {
    pub fn new(
        id: u64,
        device_id: DeviceId,
        token: Token,
        shard_key: Option<String>,
        (streams, history): (Vec<StreamState>, DeviceHistory),
        profile: Profile,
        partition_index: usize,
    ) -> (Arc<Self>, SessionQueues) {
        let (set_inputs, set_receiver) = mpsc::channel(OUTBOX_SIZE);
        let (outbox, receiver) = mpsc::channel(OUTBOX_SIZE);
        let session = Self {
            id,
            device_id,
            token: ArcSwap::from_pointee(token),
            token_refreshed: Notify::new(),
            shard_key,
            profile,
            partition_index,
            opened_at: Instant::now(),
            decision_claims: Mutex::default(),
            streams,
            history,
            known_epoch: OnceLock::new(),
            is_held: false.into(),
            lost_after_us: OnceLock::new(),
            effects: SessionEffects::default(),
            subscriptions: Mutex::default(),
            unacknowledged_count: 0.into(),
            unacknowledged_set_bytes: 0.into(),
            queued_mutation_count: 0.into(),
            push_error: Mutex::default(),
            blocked_write: Mutex::default(),
            hint: Mutex::default(),
            activity: Mutex::default(),
            catalog_delivery: CatalogDelivery::default(),
            attachments: Default::default(),
            multiplexer: Default::default(),
            multiplexer_input: Notify::new(),
            outbox,
            set_inputs,
            refusal: SetOnce::new(),
        };
        (Arc::new(session), SessionQueues { outbox: receiver, set_inputs: set_receiver })
    }

    /// Whether the device had the mutation when it connected.
    pub fn is_backlog(&self, stream_id: StreamId, sequence: u64) -> bool {
        self.streams
            .iter()
            .any(|stream| stream.stream_id == stream_id && sequence <= stream.last_sequence)
    }

    /// Never blocks. A device that lets its outbox fill is disconnected, and it gets no message
    /// after the one that was dropped.
    pub fn send_message(&self, message: impl Into<PendingMessage>) {
        let message = message.into();
        if let ServerMessage::Welcome { .. } = message.get_header() {
            lock(&self.hint).has_welcome = true;
        }
        if let ServerMessage::SubscriptionError { id, error } = message.get_header() {
            self.catalog_delivery.record_error(error.code);
            lock(&self.subscriptions).remove(id);
        }
        if !self.refusal.initialized() && self.outbox.try_send(message.into()).is_err() {
            let message = format!("the device left {OUTBOX_SIZE} messages unread");
            self.close(create_error(ErrorCode::LimitExceeded, message).into());
        }
    }

    /// Never blocks.
    pub fn send_set_input(&self, input: SetInput) {
        if self.set_inputs.try_send(input.into()).is_err() {
            let message = format!("more than {OUTBOX_SIZE} set requests are waiting");
            self.close(create_error(ErrorCode::LimitExceeded, message).into());
        }
    }

    /// Ends the connection. The first refusal wins.
    pub fn close(&self, refusal: Refusal) {
        let _ = self.refusal.set(refusal);
    }

    pub async fn wait_until_closed(&self) -> Refusal {
        self.refusal.wait().await.clone()
    }
}

/// The open sessions of each subject, oldest first.
#[derive(Default)]
pub(crate) struct SessionTable {
    by_subject: Mutex<HashMap<Arc<str>, Vec<Arc<Session>>>>,
    by_id: Mutex<HashMap<u64, Arc<Session>>>,
}

impl SessionTable {
    /// At the limit, the device's oldest session makes room, because it is probably half-open.
    pub fn insert(&self, session: &Arc<Session>, count_max: usize) -> Result<(), WireError> {
        let mut by_subject = lock(&self.by_subject);
        let sessions = by_subject.entry(session.token.load().subject.clone()).or_default();
        if sessions.len() >= count_max {
            let message = format!("the subject has {count_max} connections to this node");
            let error = create_error(ErrorCode::LimitExceeded, message);
            match sessions.iter().position(|other| other.device_id == session.device_id) {
                Some(index) => sessions.remove(index).close(error.into()),
                None => return Err(error),
            }
        }
        sessions.push(session.clone());
        lock(&self.by_id).insert(session.id, session.clone());
        Ok(())
    }

    pub fn remove(&self, session: &Session) {
        lock(&self.by_id).remove(&session.id);
        let subject = session.token.load().subject.clone();
        let mut by_subject = lock(&self.by_subject);
        if let Some(sessions) = by_subject.get_mut(&subject) {
            sessions.retain(|other| other.id != session.id);
            if sessions.is_empty() {
                by_subject.remove(&subject);
            }
        }
    }

    pub fn get_session(&self, id: u64) -> Option<Arc<Session>> {
        lock(&self.by_id).get(&id).cloned()
    }

    pub fn list_sessions(&self) -> Vec<Arc<Session>> {
        lock(&self.by_subject).values().flatten().cloned().collect()
    }

    pub fn find_sessions(&self, subject: &str) -> Vec<Arc<Session>> {
        lock(&self.by_subject).get(subject).cloned().unwrap_or_default()
    }
}
