//! Finding a token's shard, and taking a device's write streams over from the other shards.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arc_swap::ArcSwap;
use foldhash::HashSet;
use futures_util::future::{join_all, try_join_all};
use muster_protocol::{DeviceId, ErrorCode, WireError};
use muster_stream::{Change, StreamEvent};
use tokio_postgres::types::Type;
use uuid::Uuid;

use crate::ServerError;
use crate::control::{ControlConnection, Durability};
use crate::error::{create_delayed_error, create_error};
use crate::placement::rank_nodes;
use crate::registry::{POLL_INTERVAL, read_ready_urls};
use crate::session::{Session, SessionTable};

/// The change stream reports a fence as the invalidation of a table in the schema `muster`, whose
/// name is this prefix and the key.
pub(crate) const FENCE_PREFIX: &str = "shard key ";
const ATTEMPT_COUNT_MAX: usize = 3;
/// A ballot's low bits are random, so that two attempts in one millisecond differ.
const BALLOT_RANDOM_BITS: u32 = 20;

#[derive(Default)]
struct ShardState {
    /// The keys that the shard serves and has not fenced.
    keys: HashSet<String>,
    urls: Vec<String>,
}

struct Shard {
    connection: ControlConnection,
    state: ArcSwap<ShardState>,
}

impl Shard {
    fn new(url: &str) -> Self {
        let connection = ControlConnection::new(url, Durability::Replicated);
        Self { connection, state: ArcSwap::default() }
    }

    async fn refresh_state(&self) -> Result<(), ServerError> {
        let sql = "SELECT shard_key FROM muster.shard_keys WHERE NOT is_fenced";
        let (keys, urls) =
            tokio::try_join!(self.connection.query(sql, &[]), read_ready_urls(&self.connection))?;
        // A deposed primary still answers, but the nodes have left it.
        if urls.is_empty() {
            self.connection.disconnect();
        }
        let keys = keys.iter().map(|row| row.get(0)).collect();
        self.state.store(Arc::new(ShardState { keys, urls }));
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
        Self { own: Shard::new(own_url), others: others.collect() }
    }

    /// Polls each shard by itself, so that one that is down delays no other.
    pub async fn refresh_periodically(&self) {
        join_all(self.others.iter().chain([&self.own]).map(async |shard| {
            loop {
                if let Err(error) = shard.refresh_state().await {
                    tracing::warn!(%error, "cannot read a shard's keys and nodes");
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }))
        .await;
    }

    pub fn is_own_key(&self, key: &str) -> bool {
        self.own.state.load().keys.contains(key)
    }

    /// The nodes of the other shard that serves `key`.
    pub fn find_urls(&self, key: &str, placement_key: u64) -> Vec<String> {
        let mut states = self.others.iter().map(|shard| shard.state.load());
        let state = states.find(|state| state.keys.contains(key));
        let urls = state.as_ref().map_or(&[][..], |state| &state.urls);
        rank_nodes(urls, placement_key).into_iter().map(|index| urls[index].clone()).collect()
    }

    /// Returns once this shard owns the device and has the verdicts of all its earlier mutations.
    pub async fn acquire_device(
        &self,
        subject: &str,
        device_id: DeviceId,
        key: &str,
    ) -> Result<(), WireError> {
        let device_id = Uuid::from_bytes(device_id.0);
        let result = async {
            // The node may have read a new key before the revocations that came with it.
            Ok::<_, ServerError>(
                !self.is_revoked(subject, device_id).await?
                    && self.take_ownership(subject, device_id, key).await?,
            )
        };
        match result.await {
            Ok(true) => Ok(()),
            Ok(false) => Err(create_error(ErrorCode::Unavailable, "the device is changing shards")),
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
        matches!(self.is_owner(&token.subject, device_id, key).await, Ok(false))
    }

    async fn is_revoked(&self, subject: &str, device_id: Uuid) -> Result<bool, ServerError> {
        let sql =
            "SELECT FROM muster.revocations WHERE subject = $1 AND (device_id = $2) IS NOT FALSE";
        let parameters = [(&subject as _, Type::TEXT), (&device_id as _, Type::UUID)];
        Ok(!self.own.connection.query(sql, &parameters).await?.is_empty())
    }

    async fn is_owner(
        &self,
        subject: &str,
        device_id: Uuid,
        key: &str,
    ) -> Result<bool, ServerError> {
        let sql = "SELECT FROM muster.shard_devices
            WHERE subject = $1 AND device_id = $2 AND is_owned AND shard_key = $3";
        let parameters =
            [(&subject as _, Type::TEXT), (&device_id as _, Type::UUID), (&key as _, Type::TEXT)];
        Ok(!self.own.connection.query(sql, &parameters).await?.is_empty())
    }

    pub async fn take_ownership(
        &self,
        subject: &str,
        device_id: Uuid,
        key: &str,
    ) -> Result<bool, ServerError> {
        if self.is_owner(subject, device_id, key).await? {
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

    /// Returns the highest ballot seen, or `None` if this shard does not serve `key`.
    async fn run_ballot(
        &self,
        subject: &str,
        device_id: Uuid,
        key: &str,
        ballot: i64,
    ) -> Result<Option<i64>, ServerError> {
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
