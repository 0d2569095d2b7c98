//! Assigning the values of the shard claim to shards.

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt};
use muster_plan::quote_literal;
use muster_postgres::{Client, connect};
use tokio_postgres::error::SqlState;

use super::copies::{adopt_orphaned_streams, disown_shared_history, require_distinct_shards};
use super::moves::{guard_outdated_keys, release_moved_key};
use super::{EPOCHS_SQL, FENCE_PREFIX, GENERATION_SQL, Shards};
use crate::ServerError;
use crate::attachments::copy_named_files;

const TAKEOVER_CONCURRENCY: usize = 16;
const FENCE_SQL: &str = "SELECT muster.invalidate_table('muster', $1::text || $2::text)";

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ShardKey {
    pub key: String,
    /// The index of the shard's URL.
    pub shard_index: usize,
    pub is_fenced: bool,
    /// The devices that last connected with this key.
    pub device_count: i64,
    /// The state of a move of the key from this shard: `copying`, `switched` or `cancelled`. With `finished`, the
    /// shard only has the key's former rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub move_state: Option<String>,
}

pub(super) async fn connect_shard(url: &str) -> Result<Client, ServerError> {
    let client = connect(url).await?;
    client.batch_execute("SET synchronous_commit = on").await?;
    Ok(client)
}

pub(super) async fn connect_shards(urls: &[String]) -> Result<Vec<Client>, ServerError> {
    try_join_all(urls.iter().map(|url| connect_shard(url))).await
}

async fn read_keys(clients: &[Client]) -> Result<Vec<ShardKey>, ServerError> {
    let sql = "SELECT shard_key, is_fenced, count(device_id)
        FROM muster.shard_keys LEFT JOIN muster.shard_devices USING (shard_key)
        GROUP BY shard_key, is_fenced ORDER BY shard_key";
    let mut keys = Vec::new();
    for (shard_index, client) in clients.iter().enumerate() {
        keys.extend(client.query(sql, &[]).await?.iter().map(|row| ShardKey {
            key: row.get(0),
            shard_index,
            is_fenced: row.get(1),
            device_count: row.get(2),
            move_state: None,
        }));
    }
    Ok(keys)
}

/// Makes every shard serve the stores that have synchronized with any of them.
async fn share_database_ids(clients: &[Client]) -> Result<(), ServerError> {
    let mut ids = Vec::<uuid::Uuid>::new();
    for client in clients {
        let rows = client.query("SELECT id FROM muster.database_ids", &[]).await?;
        ids.extend(rows.iter().map(|row| row.get::<_, uuid::Uuid>(0)));
    }
    let sql = "INSERT INTO muster.database_ids SELECT unnest($1::uuid[]) ORDER BY 1 ON CONFLICT DO NOTHING";
    for client in clients {
        client.execute(sql, &[&ids]).await?;
    }
    Ok(())
}

/// Gives `target` the revocations of every shard: it may be newer than some of them.
pub(super) async fn copy_revocations(
    clients: &[Client],
    target: &Client,
) -> Result<(), ServerError> {
    for client in clients {
        let sql = "SELECT to_jsonb(ARRAY(SELECT own FROM muster.revocations AS own))";
        let rows: serde_json::Value = client.query_one(sql, &[]).await?.get(0);
        let sql = "INSERT INTO muster.revocations
            SELECT subject, device_id FROM jsonb_populate_recordset(NULL::muster.revocations, $1)
            ON CONFLICT DO NOTHING";
        target.execute(sql, &[&rows]).await?;
    }
    Ok(())
}

/// Tells `target` the epochs of the shard that has `key`, and which of them a restore has ended.
pub(super) async fn copy_restored_epochs(
    clients: &[Client],
    target: &Client,
    key: &str,
) -> Result<(), ServerError> {
    for client in clients {
        let sql = format!(
            "SELECT to_jsonb(ARRAY(SELECT own FROM (
                 SELECT epoch, id AS database_id FROM ({EPOCHS_SQL}) AS epochs, muster.database_ids WHERE is_own
                 UNION TABLE muster.source_epochs) AS own))
             FROM muster.shard_keys WHERE shard_key = $1"
        );
        // The target's own epochs would outlast their loss in a restore.
        if !std::ptr::eq(client, target)
            && let Some(row) = client.query_opt(&sql, &[&key]).await?
        {
            let sql = "INSERT INTO muster.source_epochs SELECT * FROM jsonb_populate_recordset(NULL::muster.source_epochs, $1)
                WHERE database_id <> (SELECT id FROM muster.database_ids WHERE is_own) ORDER BY 1 ON CONFLICT DO NOTHING";
            target.execute(sql, &[&row.get::<_, serde_json::Value>(0)]).await?;
        }
        // A shard without a deployment has no functions, and no restore.
        let sql = "SELECT FROM muster.shard_keys WHERE shard_key = $1
            AND EXISTS (SELECT FROM muster.restores UNION ALL SELECT FROM muster.moved_epochs)";
        if client.query_opt(sql, &[&key]).await?.is_some() {
            for row in client.query("SELECT * FROM muster.list_restored_epochs()", &[]).await? {
                let sql = "INSERT INTO muster.moved_epochs SELECT $1::bigint, $2::bigint
                    WHERE $1 NOT IN (SELECT epoch FROM muster.clock_marks) ON CONFLICT DO NOTHING";
                target.execute(sql, &[&row.get::<_, i64>(0), &row.get::<_, i64>(1)]).await?;
            }
        }
    }
    // A restore may have taken an epoch from its shard since the target learned of it.
    for client in clients {
        let sql = format!("SELECT id, ARRAY({EPOCHS_SQL}) FROM muster.database_ids WHERE is_own");
        let row = client.query_one(&sql, &[]).await?;
        let sql = "DELETE FROM muster.source_epochs WHERE database_id = $1 AND epoch <> ALL ($2)";
        target.execute(sql, &[&row.get::<_, uuid::Uuid>(0), &row.get::<_, Vec<i64>>(1)]).await?;
    }
    Ok(())
}

/// The devices that last had `key` on `source`, and that no shard has acquired for another key. They
/// include those that an interrupted assignment has released.
async fn list_devices(
    clients: &[Client],
    source: &Client,
    key: &str,
) -> Result<Vec<(String, uuid::Uuid)>, ServerError> {
    let sql = "SELECT subject, device_id FROM muster.shard_devices WHERE coalesce(shard_key, last_key) = $1";
    let mut rows = source.query(sql, &[&key]).await?;
    for client in clients {
        let (subjects, ids): (Vec<&str>, Vec<uuid::Uuid>) =
            rows.iter().map(|row| (row.get::<_, &str>(0), row.get::<_, uuid::Uuid>(1))).unzip();
        let sql = "SELECT * FROM unnest($2::text[], $3::uuid[])
            EXCEPT SELECT subject, device_id FROM muster.shard_devices WHERE shard_key <> $1";
        rows = client.query(sql, &[&key, &subjects, &ids]).await?;
    }
    Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
}

pub async fn list_shard_keys(urls: &[String]) -> Result<Vec<ShardKey>, ServerError> {
    let clients = connect_shards(urls).await?;
    let mut keys = read_keys(&clients).await?;
    for (shard_index, client) in clients.iter().enumerate() {
        // A shard that is not upgraded yet has no moves.
        if client
            .query_opt("SELECT WHERE to_regclass('muster.key_moves') IS NULL", &[])
            .await?
            .is_some()
        {
            continue;
        }
        for row in client.query("SELECT shard_key, state FROM muster.key_moves", &[]).await? {
            let (key, move_state) = (row.get(0), row.get(1));
            match keys
                .iter_mut()
                .find(|candidate| candidate.key == key && candidate.shard_index == shard_index)
            {
                Some(key) => key.move_state = move_state,
                None => keys.push(ShardKey {
                    key,
                    shard_index,
                    is_fenced: true,
                    device_count: 0,
                    move_state,
                }),
            }
        }
    }
    Ok(keys)
}

/// Once this returns, no device with `key` can write on any shard until the key is assigned again.
pub async fn fence_shard_key(urls: &[String], key: &str) -> Result<(), ServerError> {
    let mut has_key = false;
    for client in connect_shards(urls).await? {
        client.batch_execute("BEGIN").await?;
        has_key |= mark_fenced(&client, key).await?;
        let sql = "UPDATE muster.shard_devices SET is_owned = false WHERE shard_key = $1";
        client.execute(sql, &[&key]).await?;
        // A shard that is not upgraded yet has no such table.
        if client
            .query_opt("SELECT WHERE to_regclass('muster.outdated_keys') IS NULL", &[])
            .await?
            .is_none()
        {
            client
                .execute(
                    "UPDATE muster.outdated_keys SET is_refused = false WHERE shard_key = $1",
                    &[&key],
                )
                .await?;
        }
        client.batch_execute("COMMIT").await?;
    }
    if !has_key {
        return Err(ServerError::Operation(format!("no shard has the key {key:?}")));
    }
    Ok(())
}

/// From the commit of the open transaction on, the shard acquires no device for `key`, and its nodes end
/// the key's sessions. Returns whether the shard has the key.
pub(super) async fn mark_fenced(client: &Client, key: &str) -> Result<bool, ServerError> {
    let sql = "SELECT pg_advisory_xact_lock('muster.shard_keys'::regclass::oid::integer, 0)";
    client.batch_execute(sql).await?;
    client.execute(FENCE_SQL, &[&FENCE_PREFIX, &key]).await?;
    let sql = "UPDATE muster.shard_keys SET is_fenced = true WHERE shard_key = $1";
    Ok(client.execute(sql, &[&key]).await? > 0)
}

/// Connects to the shards, upgrades their schemas, and excludes the other commands for `key` while the
/// connections last.
pub(super) async fn lock_key(urls: &[String], key: &str) -> Result<Vec<Client>, ServerError> {
    let mut clients = connect_shards(urls).await?;
    for client in &mut clients {
        muster_postgres::migrate(client).await?;
        // The session of a killed command lasts until its statement ends.
        let sql = format!(
            "SET LOCAL lock_timeout = '20s';
             SELECT pg_advisory_lock('muster.key_moves'::regclass::oid::integer, hashtext({}))",
            quote_literal(key)
        );
        client.batch_execute(&sql).await.map_err(|error| match error.code() {
            Some(&SqlState::LOCK_NOT_AVAILABLE) => ServerError::Operation(format!(
                "another command is running for the key {key:?}; end it first"
            )),
            _ => error.into(),
        })?;
    }
    Ok(clients)
}

pub(super) fn get_shard(clients: &[Client], shard_index: usize) -> Result<&Client, ServerError> {
    clients.get(shard_index).ok_or_else(|| {
        let count = clients.len();
        ServerError::Operation(format!("shard {shard_index} is not among the {count} URLs"))
    })
}

/// The highest generation of `key` on each shard, or 0.
pub(super) async fn read_generations(
    clients: &[Client],
    key: &str,
) -> Result<Vec<i64>, ServerError> {
    try_join_all(
        clients
            .iter()
            .map(async |client| Ok(client.query_one(GENERATION_SQL, &[&key]).await?.get(0))),
    )
    .await
}

/// Gives `target` what it needs before it serves `key`, apart from the key's rows and devices.
pub(super) async fn prepare_target(
    clients: &[Client],
    target: &Client,
    key: &str,
) -> Result<(), ServerError> {
    require_distinct_shards(clients).await?;
    disown_shared_history(clients).await?;
    adopt_orphaned_streams(clients, target).await?;
    share_database_ids(clients).await?;
    copy_revocations(clients, target).await?;
    copy_restored_epochs(clients, target, key).await?;
    // Creating it stops the shard's pushes for a moment.
    let sql = "SELECT FROM pg_trigger WHERE (tgrelid, tgname) = ('muster.write_streams'::regclass, 'check_device_owner')";
    if target.query_opt(sql, &[]).await?.is_none() {
        let sql = "CREATE OR REPLACE TRIGGER check_device_owner
            BEFORE INSERT OR UPDATE ON muster.write_streams
            FOR EACH ROW EXECUTE FUNCTION muster.check_device_owner()";
        target.batch_execute(sql).await?;
    }
    Ok(())
}

/// Makes `target` serve `key`, and returns a generation above `generation_max`.
pub(super) async fn insert_key(
    target: &Client,
    key: &str,
    generation_max: i64,
) -> Result<i64, ServerError> {
    // The clock keeps the generation above those that a restore of the last shard has lost.
    let sql = "WITH outdated AS (DELETE FROM muster.outdated_keys WHERE shard_key = $1)
        INSERT INTO muster.shard_keys
        VALUES ($1, false, greatest($2::bigint + 1, muster.get_microseconds(now())),
                (SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores), $2 > 0)
        ON CONFLICT (shard_key) DO UPDATE
        SET is_fenced = false, generation = excluded.generation, checked_restore_us = excluded.checked_restore_us
        RETURNING generation";
    Ok(target.query_one(sql, &[&key, &generation_max]).await?.get(0))
}

/// Makes `urls[shard_index]` serve `key`, and moves the write streams and rejections of the key's
/// devices there. It copies the files that the rows there name. Another shard that has the key must be fenced. Repeating the call is safe.
pub async fn assign_shard_key(
    urls: &[String],
    key: &str,
    shard_index: usize,
) -> Result<(), ServerError> {
    let clients = lock_key(urls, key).await?;
    let target = get_shard(&clients, shard_index)?;
    let generations = read_generations(&clients, key).await?;
    let generation_max = generations.iter().copied().fold(0, i64::max);
    let (own_entries, other_entries): (Vec<_>, Vec<_>) = (read_keys(&clients).await?.into_iter())
        .filter(|entry| entry.key == key)
        .partition(|entry| entry.shard_index == shard_index);
    for other in &other_entries {
        let index = other.shard_index;
        if !other.is_fenced {
            return Err(ServerError::Operation(format!(
                "shard {index} serves the key {key:?}; move it, or fence it and copy its rows first"
            )));
        } else if !own_entries.is_empty() && generations[index] > generations[shard_index] {
            return Err(ServerError::Operation(format!(
                "shard {shard_index} has the key {key:?} as it was before it went to shard {index}; assign it to shard {index}"
            )));
        }
    }
    let has_other_owner = own_entries.is_empty() && !other_entries.is_empty();
    release_moved_key(&clients, target, key, has_other_owner).await?;
    prepare_target(&clients, target, key).await?;
    for other in &other_entries {
        copy_named_files(&clients[other.shard_index], target, |_| {}).await?;
    }
    if !own_entries.is_empty() {
        // The shard may be restored. Only its earlier generation lets a takeover find the writes that its rows lack.
        target
            .execute("UPDATE muster.shard_keys SET is_fenced = false WHERE shard_key = $1", &[&key])
            .await?;
        finish_assignment(urls, &clients, key, shard_index, generation_max).await?;
        insert_key(target, key, generation_max).await?;
    } else {
        let generation = insert_key(target, key, generation_max).await?;
        finish_assignment(urls, &clients, key, shard_index, generation).await?;
    }
    guard_outdated_keys(target, false).await;
    Ok(())
}

/// Moves the remaining devices of `key` to the shard that serves it, and removes the key from the others.
pub(super) async fn finish_assignment(
    urls: &[String],
    clients: &[Client],
    key: &str,
    shard_index: usize,
    generation: i64,
) -> Result<(), ServerError> {
    let shards = Shards::new(&urls[shard_index], urls);
    for (_, source) in clients.iter().enumerate().filter(|(index, _)| *index != shard_index) {
        let takeovers =
            list_devices(clients, source, key).await?.into_iter().map(|(subject, id)| {
                let shards = &shards;
                // The first call can lose to the device's own connection to the target.
                async move {
                    if shards.take_ownership(&subject, id, key).await? || shards.take_ownership(&subject, id, key).await? {
                        return Ok(());
                    }
                    Err(ServerError::Operation(format!(
                        "cannot move device {id}, perhaps because the key {key:?} was fenced again; repeat the assignment"
                    )))
                }
            });
        let takeovers =
            futures_util::stream::iter(takeovers).buffer_unordered(TAKEOVER_CONCURRENCY);
        takeovers.try_for_each(async |_| Ok(())).await?;
        // A session may have opened after the first fence was streamed, and before it was visible.
        let sql = format!(
            "WITH deletion AS (DELETE FROM muster.shard_keys WHERE shard_key = $2 RETURNING 1),
             outdated AS (UPDATE muster.outdated_keys SET is_refused = true WHERE shard_key = $2)
             {FENCE_SQL} FROM deletion"
        );
        source.execute(&sql, &[&FENCE_PREFIX, &key]).await?;
    }
    for (_, source) in clients.iter().enumerate().filter(|(index, _)| *index != shard_index) {
        clear_origins(clients, source, key, generation).await?;
    }
    Ok(())
}

/// The rows of `key` have left `source`, so a restore of that shard no longer loses their writes. A
/// range that it has lost already was not copied, and is yet to be reported.
async fn clear_origins(
    clients: &[Client],
    source: &Client,
    key: &str,
    generation: i64,
) -> Result<(), ServerError> {
    for client in clients {
        let sql = "SELECT to_jsonb(ARRAY(
            SELECT own FROM muster.stream_origins AS own WHERE shard_key = $1 AND database_id IS NOT NULL))";
        let origins: serde_json::Value = client.query_one(sql, &[&key]).await?.get(0);
        let sql = "SELECT to_jsonb(ARRAY(
            SELECT own FROM jsonb_populate_recordset(NULL::muster.stream_origins, $1) AS own
            JOIN muster.write_streams USING (subject, device_id, stream_id)
            WHERE sequence >= last_sequence AND database_id = (SELECT id FROM muster.database_ids WHERE is_own)))";
        let copied: serde_json::Value = source.query_one(sql, &[&origins]).await?.get(0);
        // Every shard gets the result, because a restore of `client` would undo its own.
        let sql = "INSERT INTO muster.stream_origins
            SELECT subject, device_id, stream_id, first_sequence, last_sequence, NULL, shard_key, $2::bigint
            FROM jsonb_populate_recordset(NULL::muster.stream_origins, $1)
            ON CONFLICT (subject, device_id, stream_id, first_sequence, last_sequence) DO UPDATE
            SET database_id = NULL, generation = excluded.generation";
        for client in clients {
            client.execute(sql, &[&copied, &generation]).await?;
        }
    }
    Ok(())
}
