//! Finding a token's shard, and taking a device's write streams over from the other shards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use arc_swap::ArcSwap;
use foldhash::HashMap;
use futures_util::future::{join_all, try_join_all};
use muster_protocol::{DeviceId, ErrorCode, Receipt, WireError};
use muster_stream::{Change, StreamEvent};
use serde::Deserialize;
use tokio_postgres::types::{Json, Type};
use uuid::Uuid;

use crate::ServerError;
use crate::control::{ControlConnection, Durability};
use crate::error::{create_delayed_error, create_error};
use crate::placement::rank_nodes;
use crate::receipts::ReceiptKey;
use crate::registry::{POLL_INTERVAL, read_ready_urls};
use crate::session::{Session, SessionTable};

/// The change stream reports a fence as the invalidation of a table in the schema `muster`, whose
/// name is this prefix and the key.
pub(crate) const FENCE_PREFIX: &str = "shard key ";
/// The generation of the key `$1`, which is 0 in the schema of an earlier version.
pub(crate) const GENERATION_SQL: &str =
    "SELECT coalesce(max((to_jsonb(own) -> 'generation')::bigint), 0)
    FROM muster.shard_keys AS own WHERE shard_key = $1";
const BALLOT_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const ATTEMPT_COUNT_MAX: usize = 3;
/// A ballot's low bits are random, so that two attempts in one millisecond differ.
const BALLOT_RANDOM_BITS: u32 = 20;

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
}

#[derive(Deserialize)]
struct KeyState {
    is_fenced: bool,
    /// A shard of an earlier version has none.
    #[serde(default)]
    generation: i64,
}

/// What the shard that owns a device knows about it.
pub(crate) struct Acquisition {
    /// A write that the device may have seen accepted is rejected as `lost`.
    pub has_lost_writes: bool,
}

struct Shard {
    connection: ControlConnection,
    is_own: bool,
    state: ArcSwap<ShardState>,
    /// The first attempt to read `state` has ended.
    is_polled: AtomicBool,
    /// The last attempt has succeeded.
    is_reachable: AtomicBool,
}

impl Shard {
    fn new(url: &str) -> Self {
        let connection = ControlConnection::new(url, Durability::Replicated);
        Self {
            connection,
            is_own: false,
            state: ArcSwap::default(),
            is_polled: false.into(),
            is_reachable: false.into(),
        }
    }

    async fn refresh_state(&self) -> Result<(), ServerError> {
        let sql = "SELECT (SELECT coalesce(jsonb_object_agg(shard_key, own), '{}') FROM muster.shard_keys AS own),
            (SELECT id FROM muster.database_ids WHERE is_own), (SELECT secret FROM muster.hash_secret),
            (SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores),
            ARRAY(SELECT epoch FROM muster.clock_marks UNION SELECT epoch FROM muster.epochs";
        // Another shard may not be upgraded yet.
        let sql = &format!(
            "{sql} {})",
            if self.is_own { "UNION SELECT epoch FROM muster.moved_epochs" } else { "" }
        );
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
            epochs: rows[0].get(4),
        }));
        Ok(())
    }
}

pub(crate) struct Shards {
    own: Shard,
    others: Vec<Shard>,
}

impl Shards {
    /// A URL in `urls` may lead to the own shard, at the cost of one more statement per takeover.
    pub fn new(own_url: &str, urls: &[String]) -> Self {
        let others = urls.iter().filter(|url| *url != own_url).map(|url| Shard::new(url));
        Self { own: Shard { is_own: true, ..Shard::new(own_url) }, others: others.collect() }
    }

    /// Polls each shard by itself, so that one that is down delays no other.
    pub async fn refresh_periodically(&self, sessions: &SessionTable) {
        join_all(self.others.iter().chain([&self.own]).map(async |shard| {
            let mut handled_restore_us = None;
            loop {
                let result = shard.refresh_state().await;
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
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }))
        .await;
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

    pub fn is_own_key(&self, key: &str) -> bool {
        self.others.iter().all(|shard| shard.is_polled.load(Ordering::Acquire))
            && self.is_served(&self.own.state.load(), key)
    }

    /// A shard that is restored to a time before a move lists the key too, with a lower generation.
    fn is_served(&self, state: &ShardState, key: &str) -> bool {
        let get_generation = |shard: &Shard| Some(shard.state.load().keys.get(key)?.generation);
        let generation_max = self.others.iter().chain([&self.own]).filter_map(get_generation).max();
        state
            .keys
            .get(key)
            .is_some_and(|own| !own.is_fenced && Some(own.generation) >= generation_max)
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
    pub fn is_foreign_epoch(&self, epoch: u64) -> bool {
        let has_epoch = |shard: &Shard| shard.state.load().epochs.contains(&epoch.cast_signed());
        let is_unknown = |shard: &Shard| shard.state.load().database_id.is_none();
        !has_epoch(&self.own) && self.others.iter().any(|own| has_epoch(own) || is_unknown(own))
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

    /// Returns once this shard owns the device and has the verdicts of all its earlier mutations.
    pub async fn acquire_device(
        &self,
        subject: &str,
        device_id: DeviceId,
        key: &str,
    ) -> Result<Acquisition, WireError> {
        let device_id = Uuid::from_bytes(device_id.0);
        let result = async {
            if !self.take_ownership(subject, device_id, key).await? {
                return Ok(None);
            }
            self.read_acquisition(subject, device_id).await
        };
        match result.await {
            Ok(Some(acquisition)) => Ok(acquisition),
            Ok(None) => Err(create_error(ErrorCode::Unavailable, "the device is changing shards")),
            Err(error) => {
                tracing::warn!(%error, "cannot take a device over from the other shards");
                let message = "a shard that may hold the device's writes is unreachable";
                Err(create_delayed_error(ErrorCode::Unavailable, message, Duration::from_secs(1)))
            }
        }
    }

    pub async fn has_lost_device(&self, session: &Session) -> bool {
        let (token, device_id) = (session.token.load_full(), Uuid::from_bytes(session.device_id.0));
        let key = session.shard_key.as_deref().unwrap_or_default();
        matches!(self.find_own_ballot(&token.subject, device_id, key).await, Ok(None))
    }

    /// `None` if the device is revoked: a node can read a new key before the revocations that came with it.
    async fn read_acquisition(
        &self,
        subject: &str,
        device_id: Uuid,
    ) -> Result<Option<Acquisition>, ServerError> {
        let sql = "SELECT EXISTS (SELECT FROM muster.rejections WHERE (subject, device_id, code) = ($1, $2, 'lost'))
            WHERE NOT EXISTS (SELECT FROM muster.revocations WHERE subject = $1 AND (device_id = $2) IS NOT FALSE)";
        let parameters = [(&subject as _, Type::TEXT), (&device_id as _, Type::UUID)];
        let rows = self.own.connection.query(sql, &parameters).await?;
        Ok(rows.first().map(|row| Acquisition { has_lost_writes: row.get(0) }))
    }

    /// The ballot with which this shard owns the device, if it does.
    async fn find_own_ballot(
        &self,
        subject: &str,
        device_id: Uuid,
        key: &str,
    ) -> Result<Option<i64>, ServerError> {
        let sql = "SELECT ballot FROM muster.shard_devices
            WHERE subject = $1 AND device_id = $2 AND is_owned AND shard_key = $3";
        let parameters =
            [(&subject as _, Type::TEXT), (&device_id as _, Type::UUID), (&key as _, Type::TEXT)];
        Ok(self.own.connection.query(sql, &parameters).await?.first().map(|row| row.get(0)))
    }

    /// True if a restore that is not declared yet has undone a release of the device. A shard that
    /// does not answer soon must not keep the other shards' devices from connecting.
    async fn has_later_ballot(&self, subject: &str, device_id: Uuid, ballot: i64) -> bool {
        let sql = "SELECT FROM muster.shard_devices WHERE (subject, device_id) = ($1, $2) AND ballot > $3";
        let parameters = [
            (&subject as _, Type::TEXT),
            (&device_id as _, Type::UUID),
            (&ballot as _, Type::INT8),
        ];
        let shards = self.others.iter().filter(|shard| shard.is_reachable.load(Ordering::Relaxed));
        let queries = shards.map(|shard| {
            tokio::time::timeout(BALLOT_CHECK_TIMEOUT, shard.connection.query(sql, &parameters))
        });
        join_all(queries).await.into_iter().flatten().flatten().any(|rows| !rows.is_empty())
    }

    pub async fn take_ownership(
        &self,
        subject: &str,
        device_id: Uuid,
        key: &str,
    ) -> Result<bool, ServerError> {
        if let Some(ballot) = self.find_own_ballot(subject, device_id, key).await?
            && !self.has_later_ballot(subject, device_id, ballot).await
        {
            return Ok(true);
        }
        let mut highest_ballot = 0;
        for _ in 0..ATTEMPT_COUNT_MAX {
            let ballot = create_ballot(highest_ballot);
            match self.run_ballot(subject, device_id, key, ballot).await? {
                Some(highest) if highest == ballot => return Ok(true),
                Some(highest) => highest_ballot = highest,
                None => break,
            }
        }
        Ok(false)
    }

    /// Asks the shards, because one may have been unreachable since this node started.
    async fn has_later_assignment(&self, key: &str) -> Result<bool, ServerError> {
        let parameters = [(&key as _, Type::TEXT)];
        let shards = [&self.own].into_iter().chain(&self.others);
        let results =
            try_join_all(shards.map(|shard| shard.connection.query(GENERATION_SQL, &parameters)))
                .await?;
        let mut generations = results.iter().map(|rows| rows[0].get::<_, i64>(0));
        let own_generation = generations.next();
        Ok(generations.max() > own_generation)
    }

    /// Returns the highest ballot seen, or `None` if this shard does not serve `key`.
    async fn run_ballot(
        &self,
        subject: &str,
        device_id: Uuid,
        key: &str,
        ballot: i64,
    ) -> Result<Option<i64>, ServerError> {
        if self.has_later_assignment(key).await? {
            return Ok(None);
        }
        let mut parameters = vec![
            (&subject as _, Type::TEXT),
            (&device_id as _, Type::UUID),
            (&ballot as _, Type::INT8),
        ];
        let sql = "SELECT highest_ballot, verdicts FROM muster.release_device($1, $2, $3)";
        let releases = self.others.iter().map(|shard| shard.connection.query(sql, &parameters));
        let rows: Vec<_> = try_join_all(releases).await?.into_iter().flatten().collect();
        let highest_ballot = rows.iter().map(|row| row.get(0)).max();
        if highest_ballot > Some(ballot) {
            return Ok(highest_ballot);
        }
        let verdicts: Vec<&str> = rows.iter().map(|row| row.get(1)).collect();
        parameters.extend([(&key as _, Type::TEXT), (&verdicts as _, Type::TEXT_ARRAY)]);
        let sql = "SELECT muster.acquire_device($1, $2, $3, $4, $5)";
        Ok(self.own.connection.query(sql, &parameters).await?[0].get(0))
    }
}

/// Runs before the views get `event`, so no session of a fenced key sees what follows the fence,
/// such as the deletion of the key's rows. A reset may have skipped the fence of any key.
pub(crate) fn close_fenced_sessions(sessions: &SessionTable, event: &StreamEvent) {
    let close_sessions = |key: Option<&str>| {
        for session in sessions.list_sessions() {
            if key.is_none() || session.shard_key.as_deref() == key {
                let error = create_error(ErrorCode::Unavailable, "the shard key may have moved");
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
                }
            }
        }
        StreamEvent::Resume(_) | StreamEvent::Interrupted => {}
    }
}

/// The clock only makes a first attempt likely to succeed; safety does not depend on it.
fn create_ballot(highest_ballot: i64) -> i64 {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
    let round = now_ms.max((highest_ballot >> BALLOT_RANDOM_BITS) + 1);
    round << BALLOT_RANDOM_BITS | rand::random_range(0..1 << BALLOT_RANDOM_BITS)
}
