//! The state that a node's tasks share, and the rules for whom it serves.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arc_swap::ArcSwap;
use foldhash::{HashMap, HashSet};
use muster_plan::DefinitionId;
use muster_postgres::Database;
use muster_protocol::{DatabaseId, DeviceId, ErrorCode, Receipt, WireError};
use muster_views::{EngineOptions, LargeSetOptions};
use uuid::Uuid;

use crate::attachments::{Attachments, ObjectStore};
use crate::auth::{Token, Verifier};
use crate::connections::admission::Admission;
use crate::connections::frame_store::FrameStore;
use crate::connections::session::{Session, SessionTable, lock};
use crate::control::{ControlConnection, Durability, retry_until_available};
use crate::definitions::Definitions;
use crate::device_records::DeviceRecord;
use crate::earlier_rejections::EarlierRejections;
use crate::effects::split_receipt;
use crate::error::{Refusal, create_delayed_error, create_error};
use crate::metrics::Metrics;
use crate::operations::waits::count_blocked_devices;
use crate::partitions::Partitions;
use crate::placement::{Directory, Router};
use crate::process::cpu_set::CPU_SET;
use crate::receipts::ReceiptKey;
use crate::registry::{NodeStatus, Revocations};
use crate::released_history::check_hold;
use crate::sets::{SetStorage, Sets};
use crate::shards::Shards;
use crate::{Config, Limits, ServerError};

pub(crate) const STREAM_LOST: &str = "the node is not following the change stream";
const STREAM_SLOW: &str = "the node's link to the database is slower than those of other nodes";
const REVOCATIONS_UNKNOWN: &str = "the node cannot read the revocations";
/// How long a node serves without having read the revocations. It exceeds a statement's timeout.
const REVOCATION_AGE_MAX: Duration = Duration::from_secs(10);

/// The memory for one transaction's decoded rows. The views of a larger one's tables are fetched again.
fn get_transaction_bytes_max(limits: &Limits) -> usize {
    (limits.view_memory_mb / 4).clamp(64, 256) << 20
}

pub(crate) struct Node {
    pub config: Config,
    pub data_directory: PathBuf,
    pub url: String,
    pub database: Database,
    pub control: ControlConnection,
    pub claim_record_permits: tokio::sync::Semaphore,
    pub partitions: Partitions,
    pub directory: Mutex<Directory>,
    pub sets: Arc<Sets>,
    pub attachments: Attachments,
    pub verifier: Verifier,
    pub admission: Admission,
    pub definitions: ArcSwap<Definitions>,
    /// The definitions that devices have used since the last report.
    pub used_definition_ids: Mutex<HashSet<DefinitionId>>,
    pub revocations: ArcSwap<Revocations>,
    pub revocations_read_at: Mutex<tokio::time::Instant>,
    /// The rows of `muster.database_ids`.
    pub database_ids: ArcSwap<Vec<Uuid>>,
    pub receipt_key: ArcSwap<ReceiptKey>,
    /// A loaded dump and a detected restore count too.
    pub has_declared_restore: AtomicBool,
    pub earlier_rejections: EarlierRejections,
    pub router: Mutex<Router>,
    pub shards: Option<Shards>,
    /// Those of ended sessions, until they are written.
    pub device_records: Mutex<Vec<DeviceRecord>>,
    pub sessions: SessionTable,
    pub transfers: crate::connections::transfers::TransferCache,
    pub frames: FrameStore,
    pub next_session_id: AtomicU64,
    pub is_draining: AtomicBool,
    /// Its source of the change stream is slow, and another ready node's is not.
    pub is_behind_peers: AtomicBool,
    pub metrics: Arc<Metrics>,
}

impl Node {
    pub fn new(
        config: Config,
        data_directory: PathBuf,
        url: String,
        verifier: Verifier,
        (set_storage, attachment_objects): (SetStorage, Option<ObjectStore>),
        database: Database,
        stream_runtime: &tokio::runtime::Handle,
    ) -> Self {
        let Config { limits, routing, database_url, .. } = &config;
        let options = EngineOptions {
            memory_bytes_max: limits.view_memory_mb << 20,
            view_row_count_max: limits.view_row_count_max,
            reexecution_budget: muster_views::ReexecutionBudget::new(limits.reexecution_ms_per_s),
            view_byte_count_max: limits.view_size_mb << 20,
            buffered_byte_count_max: get_transaction_bytes_max(limits) / 4,
            fetch_count_max: limits.fetch_connection_count,
            large_sets: (limits.set_row_count > 0).then(|| LargeSetOptions {
                row_count: limits.set_row_count,
                ..LargeSetOptions::default()
            }),
            #[cfg(feature = "test-faults")]
            faults: muster_views::Faults {
                send_unready_view_as_empty: config.faults.send_unready_view_as_empty,
            },
            // The empty view must arrive alone: a device shows only the last of adjacent checkpoints.
            #[cfg(feature = "test-faults")]
            unacknowledged_count_max: match config.faults.send_unready_view_as_empty {
                true => 1,
                false => EngineOptions::default().unacknowledged_count_max,
            },
            ..EngineOptions::default()
        };
        let metrics = Arc::new(Metrics::new());
        let sets = Arc::new(Sets::new(&config, set_storage, database.clone(), metrics.clone()));
        let create_shards = || Shards::new(database_url, &routing.shard_database_urls);
        Self {
            partitions: Partitions::start(
                &config,
                options,
                database.clone(),
                sets.clone(),
                metrics.clone(),
            ),
            directory: Directory::new(limits.get_partition_count()).into(),
            sets,
            attachments: Attachments::new(&config, &database, attachment_objects),
            claim_record_permits: tokio::sync::Semaphore::new(
                crate::claim_history::PIPELINED_RECORD_COUNT_MAX,
            ),
            control: ControlConnection::follow_stream(&database, Durability::Disposable)
                .with_runtime(stream_runtime),
            admission: Admission::new(limits),
            definitions: ArcSwap::default(),
            used_definition_ids: Mutex::default(),
            revocations: ArcSwap::default(),
            revocations_read_at: tokio::time::Instant::now().into(),
            database_ids: ArcSwap::default(),
            receipt_key: ArcSwap::default(),
            has_declared_restore: false.into(),
            earlier_rejections: EarlierRejections::new(&data_directory),
            router: Router::new(url.clone(), std::time::Instant::now()).into(),
            shards: routing.shard_claim.is_some().then(create_shards),
            device_records: Mutex::default(),
            transfers: Default::default(),
            frames: FrameStore::new(&config, &data_directory),
            sessions: SessionTable::default(),
            next_session_id: 0.into(),
            is_draining: false.into(),
            is_behind_peers: false.into(),
            config,
            data_directory,
            url,
            database,
            verifier,
            metrics,
        }
    }

    pub async fn open_database(
        config: &Config,
        released_history: Option<muster_postgres::ReleasedHistory>,
    ) -> Result<(Database, tokio::sync::mpsc::Receiver<muster_stream::StreamEvent>), ServerError>
    {
        let mut options = muster_postgres::Options::new(&config.database_url);
        options.shard_connection_count = config.limits.shard_connection_count;
        options.scan_connection_count = config.limits.set_build_count;
        options.fetch_connection_count = config.limits.fetch_connection_count;
        options.transaction_bytes_max = get_transaction_bytes_max(&config.limits);
        options.push_stream_lag_max = Duration::from_millis(config.limits.stream_lag_ms_max);
        options.has_pipelined_commits = config.limits.pipelined_commits;
        options.has_relay = config.limits.relay;
        options.durability = config.durability;
        options.released_history = released_history;
        options.relay_address = config.relay_listen;
        options.push_connection_count = config.limits.push_connection_count;
        #[cfg(feature = "test-faults")]
        {
            options.faults.skip_deduplication = config.faults.skip_deduplication;
        }
        retry_until_available(|| async { Ok(Database::open(options.clone()).await?) }).await
    }

    /// Whether the database is known to have been restored at any time.
    pub fn has_known_restore(&self) -> bool {
        self.has_declared_restore.load(Ordering::Relaxed) || self.database.has_undeclared_restore()
    }

    /// Why the node refuses new sessions, if it does.
    pub fn find_problem(&self) -> Option<&'static str> {
        if self.is_draining.load(Ordering::Relaxed) {
            Some("the node is shutting down")
        } else if self.is_stream_lost() {
            Some(STREAM_LOST)
        } else if self.is_behind_peers.load(Ordering::Relaxed) {
            Some(STREAM_SLOW)
        } else if self.are_revocations_outdated() {
            Some(REVOCATIONS_UNKNOWN)
        } else if !self.definitions.load().has_catalog() {
            Some("no catalog is deployed; run muster deploy")
        } else {
            None
        }
    }

    pub fn get_status(&self) -> NodeStatus {
        let (engine, database) = (self.partitions.get_statistics(), self.database.get_statistics());
        let (undeclared_restore_device_count, blocked_device_count) = count_blocked_devices(self);
        NodeStatus {
            blocked_device_count,
            undeclared_restore_device_count,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            problem: self.find_problem().map(str::to_owned),
            cpu_set_id: CPU_SET.as_ref().map(|cpu_set| cpu_set.id.clone()),
            session_count: self.metrics.sessions.get() as usize,
            view_count: engine.view_count,
            view_memory_bytes: engine.memory_bytes,
            pending_fetch_count: engine.pending_fetch_count,
            queued_mutation_count: database.queued_mutation_count,
            stream_lag_ms: database.stream_lag.as_millis() as u64,
            is_link_slow: database.is_link_slow,
            schema_read_at_us: 0,
            subscription_counts: Default::default(),
        }
    }

    /// In an unrelated database, the store would find its writes missing and replay them.
    pub fn check_database_id(&self, id: DatabaseId) -> Result<(), WireError> {
        let (id, own_id) =
            (Uuid::from_bytes(id.0), Uuid::from_bytes(self.database.get_database_id().0));
        if id == own_id || self.database_ids.load().contains(&id) {
            return Ok(());
        }
        let message =
            format!("the store belongs to database {id}, and this node serves database {own_id}");
        Err(create_error(ErrorCode::WrongDatabase, message))
    }

    /// Whether the token still entitles the device to read and write.
    pub fn check_access(&self, token: &Token, device_id: DeviceId) -> Result<(), WireError> {
        self.check_access_at(token, device_id, jsonwebtoken::get_current_timestamp())
    }

    /// Whether the token lets a connection stay open, if only paused.
    pub fn check_connection_access(
        &self,
        token: &Token,
        device_id: DeviceId,
    ) -> Result<(), WireError> {
        let now_s = jsonwebtoken::get_current_timestamp();
        self.check_access_at(token, device_id, now_s.saturating_sub(self.config.auth.pause_s_max))
    }

    fn check_access_at(
        &self,
        token: &Token,
        device_id: DeviceId,
        time_s: u64,
    ) -> Result<(), WireError> {
        self.revocations.load().check_device(&token.subject, device_id)?;
        self.verifier.check_validity(token, time_s)
    }

    pub fn get_shard_key(&self, token: &Token) -> Result<Option<String>, WireError> {
        let Some(claim) = &self.config.routing.shard_claim else { return Ok(None) };
        token.get_claim_text(claim).map(Some).ok_or_else(|| {
            create_error(ErrorCode::InvalidToken, format!("invalid token: it has no {claim} claim"))
        })
    }

    /// Fails, with the nodes to try instead, unless this node's shard serves `shard_key`.
    pub fn check_shard(&self, token: &Token, shard_key: Option<&str>) -> Result<(), Refusal> {
        let (Some(shards), Some(key)) = (&self.shards, shard_key) else { return Ok(()) };
        if shards.is_own_key(key) {
            return Ok(());
        }
        let profile = self.create_profile(token);
        let urls = shards.find_urls(key, lock(&self.router).get_key(&profile));
        let error = if urls.is_empty() {
            let message = format!("no node serves the shard key {key:?} now");
            create_delayed_error(ErrorCode::Unavailable, message, Duration::from_millis(500))
        } else {
            create_error(ErrorCode::Redirect, "another shard serves this device")
        };
        Err(Refusal { error, urls })
    }

    /// Fails, with the nodes to try instead, unless this node accepts devices.
    pub fn check_readiness(&self, token: &Token) -> Result<(), Refusal> {
        let Some(problem) = self.find_problem() else { return Ok(()) };
        let code =
            if problem == STREAM_LOST { ErrorCode::StreamLost } else { ErrorCode::Unavailable };
        Err(self.refuse_with_urls(token, code, problem))
    }

    /// False in a failover of the database, during which no other node could serve either.
    pub fn is_stream_lost(&self) -> bool {
        !self.partitions.get_liveness().is_live() && !self.database.is_failing_over()
    }

    /// The time without a change stream does not count, because the node then has nothing to send.
    fn are_revocations_outdated(&self) -> bool {
        let liveness = self.partitions.get_liveness();
        let age = lock(&self.revocations_read_at).elapsed().min(liveness.get_age());
        liveness.is_live() && age > REVOCATION_AGE_MAX
    }

    /// Whether an open session may continue.
    pub fn check_session(&self, session: &Session) -> Result<(), Refusal> {
        let token = session.token.load();
        self.check_connection_access(&token, session.device_id)?;
        self.check_shard(&token, session.shard_key.as_deref())?;
        if self.is_stream_lost() {
            return Err(self.refuse_with_urls(&token, ErrorCode::StreamLost, STREAM_LOST));
        }
        if self.is_behind_peers.load(Ordering::Relaxed) {
            return Err(self.refuse_with_urls(&token, ErrorCode::Unavailable, STREAM_SLOW));
        }
        check_hold(self, session)?;
        if self.are_revocations_outdated() {
            return Err(self.refuse_with_urls(&token, ErrorCode::Unavailable, REVOCATIONS_UNKNOWN));
        }
        if self.partitions.get_watchdogs()[session.partition_index].is_stalled() {
            let reason = "the node's thread for this device does not respond";
            return Err(self.refuse_with_urls(&token, ErrorCode::Unavailable, reason));
        }
        Ok(())
    }

    /// While subscribed views exceed the budget, every new view is refused. This ends that state if
    /// it is the work of a few subjects.
    pub async fn suspend_largest_subjects(&self) {
        let limits = &self.config.limits;
        // A large view is refused before the budget is full.
        let budget = limits.view_memory_mb << 20;
        if self.partitions.get_statistics().memory_bytes <= budget - budget / 8 {
            return;
        }
        let mut sizes = HashMap::default();
        for partition in self.partitions.iter() {
            let result = partition.call_engine(|engine| engine.measure_sessions()).await;
            sizes.extend(result.unwrap_or_default());
        }
        let mut subject_sizes = HashMap::<Arc<str>, usize>::default();
        for session in self.sessions.list_sessions() {
            let size = subject_sizes.entry(session.token.load().subject.clone()).or_default();
            *size += sizes.get(&session.id).unwrap_or(&0);
        }
        let size_mb = limits.subject_view_memory_mb;
        for (subject, _) in subject_sizes.into_iter().filter(|(_, size)| *size > size_mb << 20) {
            tracing::warn!(?subject, "suspending a subject above limits.subject_view_memory_mb");
            let reason = format!("the subject's queries take more than {size_mb} MB on the node");
            let error = self.admission.suspend_subject(subject.clone(), reason);
            for session in self.sessions.find_sessions(&subject) {
                session.close(error.clone().into());
            }
        }
    }

    pub fn sign_receipts(&self, session: &Session, epoch: u64, receipts: &mut Vec<Receipt>) {
        for receipt in std::mem::take(receipts) {
            let (token, definitions) = (session.token.load(), self.definitions.load());
            let (claims, key) = (definitions.get_mutation_claims(), self.receipt_key.load());
            let effects = session.effects.take_effects(&receipt);
            let earlier_claims =
                lock(&session.decision_claims).get(&receipt.decided_at_us).cloned();
            let identity = (&*token.subject, earlier_claims.as_ref().unwrap_or(&token.claims));
            for (mut part, effects) in split_receipt(receipt, effects) {
                key.sign_receipt(&mut part, identity, session.device_id, claims, (epoch, &effects));
                receipts.push(part);
            }
        }
    }

    pub fn record_usage(&self, ids: impl IntoIterator<Item = DefinitionId>) {
        lock(&self.used_definition_ids).extend(ids);
    }
}
