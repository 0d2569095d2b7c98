//! Keeps a shard that began as a copy of another from vouching for that one's epochs and writes. `27_copies.sql` has the rules.

use std::time::Duration;

use futures_util::future::try_join_all;
use muster_postgres::Client;
use tokio::time::timeout;
use uuid::Uuid;

use super::keys::connect_shards;
use super::{Shard, Shards};
use crate::ServerError;
use crate::registry::POLL_INTERVAL;

/// The repair of a copy changes a row for each of its devices.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(120);

/// A shard's id and secret say which shard has decided a write, and so which one has lost it in a restore.
pub(super) async fn require_distinct_shards(clients: &[Client]) -> Result<(), ServerError> {
    let mut known = Vec::<(Uuid, Vec<u8>)>::new();
    for (index, client) in clients.iter().enumerate() {
        let sql = "SELECT id, secret FROM muster.database_ids, muster.hash_secret WHERE is_own";
        let row = client.query_one(sql, &[]).await?;
        let own: (Uuid, Vec<u8>) = (row.get(0), row.get(1));
        if let Some(other_index) =
            known.iter().position(|other| other.0 == own.0 || other.1 == own.1)
        {
            return Err(ServerError::Operation(format!(
                "shards {other_index} and {index} have the same id or secret. If one began as a copy of \
                 the other, stop its nodes and run this on it: CALL muster.separate_copy()"
            )));
        }
        known.push(own);
    }
    Ok(())
}

struct History<'a> {
    index: usize,
    client: &'a Client,
    database_id: Uuid,
    epochs: Vec<i64>,
    has_new_id: bool,
}

/// `None` for a shard that is not upgraded yet.
async fn read_history(
    (index, client): (usize, &Client),
) -> Result<Option<History<'_>>, ServerError> {
    let sql = "SELECT WHERE to_regclass('muster.inherited_streams') IS NULL";
    if client.query_opt(sql, &[]).await?.is_some() {
        return Ok(None);
    }
    let sql = "SELECT id, ARRAY(SELECT DISTINCT epoch FROM muster.clock_marks), muster.find_separation_xid() IS NOT NULL
        FROM muster.database_ids WHERE is_own";
    let row = client.query_one(sql, &[]).await?;
    Ok(Some(History {
        index,
        client,
        database_id: row.get(0),
        epochs: row.get(1),
        has_new_id: row.get(2),
    }))
}

/// Repairs the copies to which an earlier release has only given a new id. Of two shards with a common epoch, the copy is
/// the one whose id was replaced, or else the later in `clients`.
pub(super) async fn disown_shared_history(clients: &[Client]) -> Result<(), ServerError> {
    let histories = try_join_all(clients.iter().enumerate().map(read_history)).await?;
    let mut histories = Vec::from_iter(histories.into_iter().flatten());
    histories.sort_by_key(|history| history.has_new_id);
    for (index, copy) in histories.iter().enumerate() {
        let earlier =
            histories[..index].iter().filter(|other| other.database_id != copy.database_id);
        let shared = Vec::from_iter(earlier.flat_map(|other| {
            let epochs = other.epochs.iter().filter(|epoch| copy.epochs.contains(epoch));
            epochs.map(move |&epoch| (epoch, other))
        }));
        // Of equal elements, `max_by_key` returns the last.
        let Some((_, original)) = shared.iter().rev().max_by_key(|(epoch, _)| epoch) else {
            continue;
        };
        // The earlier shard serves a key that both have with one generation.
        if original.index < copy.index {
            let sql = "SELECT shard_key, generation FROM muster.shard_keys WHERE NOT is_fenced";
            for row in original.client.query(sql, &[]).await? {
                let sql = "SELECT muster.record_key_check($1, $2, NULL, true)";
                copy.client.execute(sql, &[&row.get::<_, &str>(0), &row.get::<_, i64>(1)]).await?;
            }
        }
        let epochs = Vec::from_iter(shared.iter().map(|&(epoch, _)| epoch));
        let sql = "SELECT muster.disown_history($1, $2)";
        copy.client.execute(sql, &[&original.database_id, &epochs]).await?;
    }
    Ok(())
}

/// Makes the streams that `target` has inherited its own, if their original is not among `clients`. No other shard need have them.
pub(super) async fn adopt_orphaned_streams(
    clients: &[Client],
    target: &Client,
) -> Result<(), ServerError> {
    let histories = try_join_all(clients.iter().enumerate().map(read_history)).await?;
    let ids = Vec::from_iter(histories.iter().flatten().map(|history| history.database_id));
    let sql = "DELETE FROM muster.inherited_streams WHERE database_id <> ALL ($1)";
    target.execute(sql, &[&ids]).await?;
    Ok(())
}

impl Shards {
    fn iter_listed_shards(&self) -> impl Iterator<Item = &Shard> {
        self.others.iter().chain([&self.own]).filter(|shard| shard.index.is_some())
    }

    /// Whether two upgraded shards have different ids and a common epoch.
    pub(super) fn has_unrepaired_copy(&self) -> bool {
        let mut database_ids = foldhash::HashMap::default();
        self.iter_listed_shards().map(|shard| shard.state.load()).any(|state| {
            state.repairable_epochs.iter().any(|&epoch| {
                *database_ids.entry(epoch).or_insert(state.database_id) != state.database_id
            })
        })
    }

    /// Never returns.
    pub(super) async fn repair_copies(&self) {
        let mut shards = Vec::from_iter(self.iter_listed_shards());
        shards.sort_by_key(|shard| shard.index);
        let urls = Vec::from_iter(shards.iter().map(|shard| shard.url.clone()));
        loop {
            if self.has_unrepaired_copy() {
                let repair = async { disown_shared_history(&connect_shards(&urls).await?).await };
                let result = timeout(REPAIR_TIMEOUT, repair).await;
                if let Err(error) =
                    result.unwrap_or(Err(ServerError::DatabaseTimeout(REPAIR_TIMEOUT)))
                {
                    tracing::warn!(%error, "cannot separate the history of a shard that began as a copy");
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
