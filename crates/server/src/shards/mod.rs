//! Finding a token's shard.

mod copies;
mod keys;
mod layout;
mod moves;
mod ownership;
mod takeovers;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use arc_swap::ArcSwap;
use foldhash::HashMap;
use futures_util::future::join_all;
use muster_protocol::{DeviceId, ErrorCode, Receipt};
use muster_stream::{Change, StreamEvent};
use serde::Deserialize;
use tokio::sync::Notify;
use tokio_postgres::types::{Json, Type};
use uuid::Uuid;

pub use self::keys::{ShardKey, assign_shard_key, fence_shard_key, list_shard_keys};
pub use self::layout::{LAYOUT_FILE, create_layout_sql};
pub(crate) use self::moves::guard_outdated_keys;
pub use self::moves::{MoveOptions, cancel_key_move, move_shard_key, purge_shard_key};
use self::takeovers::TakeoverQueue;
use crate::ServerError;
use crate::connections::session::{SessionTable, lock};
use crate::control::{ControlConnection, Durability};
use crate::error::create_error;
use crate::placement::rank_nodes;
use crate::receipts::ReceiptKey;
use crate::registry::{POLL_INTERVAL, read_ready_urls};

/// The change stream reports a fence as the invalidation of a table in the schema `muster`, whose
/// name is this prefix and the key.
const FENCE_PREFIX: &str = "shard key ";
/// The generation of the key `$1`, which is 0 in the schema of an earlier version.
const GENERATION_SQL: &str = "SELECT coalesce(max((to_jsonb(own) -> 'generation')::bigint), 0)
    FROM muster.shard_keys AS own WHERE shard_key = $1";
const EPOCHS_SQL: &str =
    "SELECT epoch FROM muster.clock_marks UNION SELECT epoch FROM muster.epochs";
/// While a key may be about to change its shard, its devices wait for the next poll.
const MOVE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long that interval applies after a fence.
const SWITCH_DURATION_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
struct ShardState {
    /// The keys that the shard lists.
    keys: HashMap<String, KeyState>,
    urls: Vec<String>,
    database_id: Option<Uuid>,
    receipt_key: Option<ReceiptKey>,
    /// The time of its last declaration of a restore.
    restored_at_us: Option<i64>,
    epochs: Vec<i64>,
    /// The epochs with a clock mark, or none if the shard is not upgraded yet.
    repairable_epochs: Vec<i64>,
    /// Only for the own shard: the epochs of the shards from which keys have come.
    source_epochs: Vec<i64>,
    /// Only for the own shard: the rows of a key are being copied to it.
    is_move_target: bool,
    /// A shard that is not upgraded yet records none.
    has_takeovers: bool,
}

#[derive(Deserialize)]
struct KeyState {
    is_fenced: bool,
    /// A shard of an earlier version has none.
    #[serde(default)]
    generation: i64,
    /// The shard's `restored_at_us` when no other shard had a later generation.
    checked_restore_us: Option<i64>,
}

struct Shard {
    url: String,
    connection: ControlConnection,
    is_own: bool,
    /// That of its URL in `shard_database_urls`.
    index: Option<usize>,
    state: ArcSwap<ShardState>,
    /// The first attempt to read `state` has ended.
    is_polled: AtomicBool,
    /// The last attempt has succeeded.
    is_reachable: AtomicBool,
    /// The time of its clock up to which its takeovers have been read.
    takeovers_read_at: Mutex<Option<SystemTime>>,
}

impl Shard {
    fn new(url: &str) -> Self {
        let connection = ControlConnection::new(url, Durability::Replicated);
        Self {
            url: url.to_owned(),
            connection,
            is_own: false,
            index: None,
            state: ArcSwap::default(),
            is_polled: false.into(),
            is_reachable: false.into(),
            takeovers_read_at: None.into(),
        }
    }

    async fn refresh_state(&self) -> Result<(), ServerError> {
        let sql = format!("SELECT (SELECT coalesce(jsonb_object_agg(shard_key, own), '{{}}') FROM muster.shard_keys AS own),
            (SELECT id FROM muster.database_ids WHERE is_own), (SELECT secret FROM muster.hash_secret),
            (SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores),
            to_regclass('muster.takeovers') IS NOT NULL,
            ARRAY(SELECT epoch FROM muster.clock_marks WHERE NOT is_start AND to_regclass('muster.inherited_streams') IS NOT NULL),
            ARRAY({EPOCHS_SQL}");
        // Another shard may not be upgraded yet.
        let sql = &match self.is_own {
            true => format!(
                "{sql} UNION SELECT epoch FROM muster.moved_epochs), EXISTS (TABLE muster.key_copies), ARRAY(SELECT epoch FROM muster.source_epochs)"
            ),
            false => format!("{sql}), false, ARRAY[]::bigint[]"),
        };
        let (rows, urls) =
            tokio::try_join!(self.connection.query(sql, &[]), read_ready_urls(&self.connection))?;
        // A deposed primary still answers, but the nodes have left it.
        if urls.is_empty() {
            self.connection.disconnect();
        }
        let (Json(keys), database_id) = (rows[0].try_get(0)?, rows[0].get(1));
        let receipt_key = rows[0].get::<_, Option<&[u8]>>(2).map(ReceiptKey::new);
        let restored_at_us = rows[0].get(3);
        self.state.store(Arc::new(ShardState {
            keys,
            urls,
            database_id,
            receipt_key,
            restored_at_us,
            has_takeovers: rows[0].get(4),
            repairable_epochs: rows[0].get(5),
            epochs: rows[0].get(6),
            is_move_target: rows[0].get(7),
            source_epochs: rows[0].get(8),
        }));
        Ok(())
    }
}

pub(crate) struct Shards {
    own: Shard,
    others: Vec<Shard>,
    /// The highest ballot with which another shard has taken each device from this one.
    takeovers: Mutex<HashMap<(String, Uuid), i64>>,
    /// The own shard's epoch when `takeovers` was last read for a device that waited.
    takeovers_epoch: tokio::sync::Mutex<Option<i64>>,
    takeover_queue: TakeoverQueue,
    /// When the change stream last had the fence of a key.
    fenced_at: Mutex<Option<Instant>>,
    fence: Notify,
}

impl Shards {
    /// A URL in `urls` may lead to the own shard, at the cost of one more statement per takeover.
    pub fn new(own_url: &str, urls: &[String]) -> Self {
        let own_index = urls.iter().position(|url| url == own_url);
        let others = urls.iter().enumerate().filter(|(_, url)| *url != own_url);
        let others = others.map(|(index, url)| Shard { index: Some(index), ..Shard::new(url) });
        Self {
            own: Shard { is_own: true, index: own_index, ..Shard::new(own_url) },
            others: others.collect(),
            takeovers: Mutex::default(),
            takeovers_epoch: None.into(),
            takeover_queue: TakeoverQueue::default(),
            fenced_at: None.into(),
            fence: Notify::new(),
        }
    }

    /// Polls each shard by itself, so that one that is down delays no other, and runs the queued takeovers and the repairs of copies.
    pub async fn refresh_periodically(&self, sessions: &SessionTable) {
        let polls = join_all(self.others.iter().chain([&self.own]).map(async |shard| {
            let mut handled_restore_us = None;
            loop {
                let fence = self.fence.notified();
                let mut result = shard.refresh_state().await;
                if result.is_ok() && !shard.is_own {
                    result = self.read_takeovers(shard).await;
                }
                shard.is_reachable.store(result.is_ok(), Ordering::Relaxed);
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot read a shard's keys and nodes");
                }
                shard.is_polled.store(true, Ordering::Release);
                let state = shard.state.load_full();
                if state.restored_at_us > handled_restore_us {
                    match self.release_former_devices(&state, sessions).await {
                        Ok(()) => handled_restore_us = state.restored_at_us,
                        Err(error) => tracing::warn!(%error, "cannot act on a shard's restore"),
                    }
                }
                let is_switching = state.is_move_target
                    || lock(&self.fenced_at)
                        .is_some_and(|item| item.elapsed() < SWITCH_DURATION_MAX);
                let interval = if is_switching { MOVE_POLL_INTERVAL } else { POLL_INTERVAL };
                let _ = tokio::time::timeout(interval, fence).await;
            }
        }));
        let checks = async {
            loop {
                if let Err(error) = self.check_restored_keys().await {
                    tracing::warn!(%error, "this shard is restored, and serves no key until every other shard has answered");
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                tokio::time::sleep(MOVE_POLL_INTERVAL).await;
            }
        };
        tokio::join!(polls, checks, self.run_takeovers(), self.repair_copies());
    }

    /// Asks the other shards about each key that this one lists since a restore, and fences those that have moved.
    async fn check_restored_keys(&self) -> Result<(), ServerError> {
        let state = self.own.state.load_full();
        for (key, entry) in &state.keys {
            if !entry.is_fenced && entry.checked_restore_us != state.restored_at_us {
                let is_outdated = self.has_later_assignment(key).await?;
                let parameters = [
                    (key as _, Type::TEXT),
                    (&entry.generation as _, Type::INT8),
                    (&state.restored_at_us as _, Type::INT8),
                    (&is_outdated as _, Type::BOOL),
                ];
                self.own
                    .connection
                    .query("SELECT muster.record_key_check($1, $2, $3, $4)", &parameters)
                    .await?;
            }
        }
        Ok(())
    }

    /// Makes this shard take over again the devices whose writes `restored` has decided. That finds
    /// and reports the writes that it has lost.
    async fn release_former_devices(
        &self,
        restored: &ShardState,
        sessions: &SessionTable,
    ) -> Result<(), ServerError> {
        let sql = "
            WITH former AS (SELECT DISTINCT subject, device_id FROM muster.stream_origins WHERE database_id = $1),
            released AS (
                UPDATE muster.shard_devices AS own SET is_owned = false FROM former
                WHERE (own.subject, own.device_id) = (former.subject, former.device_id)
                  AND is_owned AND muster.get_microseconds(acquired_at) < $2)
            TABLE former";
        let parameters =
            [(&restored.database_id as _, Type::UUID), (&restored.restored_at_us as _, Type::INT8)];
        for row in self.own.connection.query(sql, &parameters).await? {
            let device_id = DeviceId(row.get::<_, Uuid>(1).into_bytes());
            for session in sessions.find_sessions(row.get(0)) {
                if session.device_id == device_id {
                    session
                        .close(create_error(ErrorCode::Unavailable, "a shard was restored").into());
                }
            }
        }
        Ok(())
    }

    /// The index of the own shard in `shard_database_urls`, whose entry may be another text than the own URL.
    /// While it is unknown, every other shard counts as earlier.
    fn find_own_index(&self, state: &ShardState) -> Option<usize> {
        let is_own = |shard: &&Shard| shard.state.load().database_id == state.database_id;
        self.own.index.or_else(|| self.others.iter().rfind(is_own)?.index)
    }

    pub fn is_own_key(&self, key: &str) -> bool {
        let state = self.own.state.load();
        let Some(entry) = state.keys.get(key) else { return false };
        let own_index = self.find_own_index(&state);
        // A copy of a shard lists its keys with the same generations, and is added after it.
        let is_original = |other: &Shard| {
            (own_index.is_none() || other.index < own_index)
                && other
                    .state
                    .load()
                    .keys
                    .get(key)
                    .is_some_and(|other| other.generation == entry.generation)
        };
        self.others
            .iter()
            .all(|shard| shard.is_polled.load(Ordering::Acquire) && !is_original(shard))
            && entry.checked_restore_us == state.restored_at_us
            && self.is_served(&state, key)
    }

    /// A shard that is restored to a time before a move lists the key too, with a lower generation.
    fn is_served(&self, state: &ShardState, key: &str) -> bool {
        let get_generation = |shard: &Shard| Some(shard.state.load().keys.get(key)?.generation);
        let generation_max = self.others.iter().chain([&self.own]).filter_map(get_generation).max();
        state
            .keys
            .get(key)
            .is_some_and(|key| !key.is_fenced && Some(key.generation) >= generation_max)
    }

    /// Whether another shard has signed `receipt`.
    pub fn is_foreign_receipt(
        &self,
        receipt: &Receipt,
        subject: &str,
        device_id: DeviceId,
    ) -> bool {
        self.others.iter().any(|shard| {
            let state = shard.state.load();
            (state.receipt_key.iter())
                .any(|key| key.verify_receipt(receipt, subject, device_id).is_some())
        })
    }

    /// Whether `epoch` may be another shard's, whose history says nothing about a restore of this one.
    /// After a restore of this one, an epoch that no shard is known to have counts as lost.
    pub fn is_foreign_epoch(&self, epoch: u64) -> bool {
        let has_epoch = |shard: &Shard| shard.state.load().epochs.contains(&epoch.cast_signed());
        let is_restored = self.own.state.load().restored_at_us.is_some();
        let is_unknown = |shard: &Shard| !is_restored && shard.state.load().database_id.is_none();
        !has_epoch(&self.own)
            && (self.own.state.load().source_epochs.contains(&epoch.cast_signed())
                || self.others.iter().any(|other| has_epoch(other) || is_unknown(other)))
    }

    pub fn has_other_restore_after(&self, time_us: i64) -> bool {
        self.others.iter().any(|shard| shard.state.load().restored_at_us > Some(time_us))
    }

    /// The nodes of the other shard that serves `key`.
    pub fn find_urls(&self, key: &str, placement_key: u64) -> Vec<String> {
        let mut states = self.others.iter().map(|shard| shard.state.load());
        let state = states.find(|state| self.is_served(state, key));
        let urls = state.as_ref().map_or(&[][..], |state| &state.urls);
        rank_nodes(urls, placement_key).into_iter().map(|index| urls[index].clone()).collect()
    }

    /// Runs before the views get `event`, so no session of a fenced key sees what follows the fence,
    /// such as the deletion of the key's rows. A reset may have skipped the fence of any key.
    pub fn close_fenced_sessions(&self, sessions: &SessionTable, event: &StreamEvent) {
        let close_sessions = |key: Option<&str>| {
            for session in sessions.list_sessions() {
                if key.is_none() || session.shard_key.as_deref() == key {
                    let error =
                        create_error(ErrorCode::Unavailable, "the shard key may have moved");
                    session.close(error.into());
                }
            }
        };
        match event {
            StreamEvent::Reset(_) => close_sessions(None),
            StreamEvent::Transaction(transaction) => {
                for change in &transaction.changes {
                    if let Change::Invalidate(table) = change
                        && &*table.schema == "muster"
                        && let Some(key) = table.name.strip_prefix(FENCE_PREFIX)
                    {
                        close_sessions(Some(key));
                        *lock(&self.fenced_at) = Some(Instant::now());
                        self.fence.notify_waiters();
                    }
                }
            }
            StreamEvent::Resume(_) | StreamEvent::Interrupted => {}
        }
    }
}
