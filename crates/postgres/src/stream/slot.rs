//! Creating, reusing and dropping replication slots.
//!
//! Invariant: every commit before the confirmed position of a slot named `muster_HEX` is visible to
//! every new snapshot. PostgreSQL does not guarantee this for a slot that it has just created.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::PgLsn;

use super::context::{Context, Upstream};
use crate::connection::{Endpoint, ReplicationConnection};
use crate::error::{Error, run_with_timeout};
use crate::pool::CONTROL_TIMEOUT;
use crate::settings::SlotKind;

/// An unused slot that is further behind is not copied: replaying it would delay the start.
const COPY_LAG_BYTES_MAX: i64 = 256 << 20;
pub(super) const RETAINED_BYTES_MAX_SQL: &str =
    "4 * pg_size_bytes(current_setting('max_wal_size'))";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// The slots of this database's nodes. `to_jsonb` reads the columns that older versions lack.
const SLOTS_SQL: &str = "(
    SELECT slot_name::text AS name, active, active_pid, temporary, restart_lsn, confirmed_flush_lsn,
           coalesce(wal_status IN ('reserved', 'extended'), false)
               AND to_jsonb(s) ->> 'invalidation_reason' IS NULL AS is_valid,
           pg_is_in_recovery() AND coalesce(to_jsonb(s) ->> 'synced' = 'true', false) AS is_replica
    FROM pg_replication_slots AS s
    WHERE database = current_database() AND slot_name ~ '^muster_[0-9a-f]{16}$') AS slots";

pub(super) fn create_slot_name() -> String {
    format!("muster_{:016x}", rand::random::<u64>())
}

/// Whether slot `name` can send the transaction whose commit record starts at `lsn`.
pub(super) async fn can_resume(client: &Client, name: &str, lsn: u64) -> Result<bool, Error> {
    let sql = format!(
        "SELECT FROM {SLOTS_SQL} WHERE name = $1 AND is_valid
         AND confirmed_flush_lsn <= $2 AND $2 < pg_current_wal_flush_lsn()"
    );
    Ok(client.query_opt(&sql, &[&name, &PgLsn::from(lsn)]).await?.is_some())
}

/// The position from which every running node can resume, if there is such a node.
pub(super) async fn read_lowest_active_lsn(client: &Client) -> Result<Option<PgLsn>, Error> {
    let sql = format!("SELECT min(confirmed_flush_lsn) FROM {SLOTS_SQL} WHERE active");
    Ok(client.query_typed_one(&sql, &[]).await?.get(0))
}

/// Ends the walsender of this node's previous session, which outlives a half-open connection.
pub(super) async fn release_own_slot(client: &Client, name: &str) -> Result<(), Error> {
    let sql = format!(
        "SELECT pg_terminate_backend(active_pid) FROM {SLOTS_SQL} WHERE name = $1 AND active"
    );
    while !client.query(&sql, &[&name]).await?.is_empty() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns false if the walsender has not ended in time, as when its process is stopped.
pub(super) async fn try_release_own_slot(client: &Client, name: &str) -> Result<bool, Error> {
    let result = tokio::time::timeout(RELEASE_TIMEOUT, release_own_slot(client, name)).await;
    result.map_or(Ok(false), |result| result.map(|()| true))
}

/// Whether slot `name` is the last one that a starting node could copy, while a transaction stays
/// open that would block the creation of a new one.
pub(super) async fn is_irreplaceable(client: &Client, name: &str) -> Result<bool, Error> {
    const OBSERVATION_TIME: Duration = Duration::from_millis(300);
    let sql = format!(
        "SELECT pg_snapshot_xmin(pg_current_snapshot())::text FROM {SLOTS_SQL}
         WHERE name = $1 AND NOT temporary AND is_valid
           AND NOT EXISTS (SELECT FROM {SLOTS_SQL} WHERE name <> $1 AND active)
           AND pg_snapshot_xmin(pg_current_snapshot()) < pg_current_xact_id()"
    );
    let Some(row) = client.query_opt(&sql, &[&name]).await? else { return Ok(false) };
    tokio::time::sleep(OBSERVATION_TIME).await;
    let later = client.query_opt(&sql, &[&name]).await?;
    Ok(later.is_some_and(|later| later.get::<_, &str>(0) == row.get::<_, &str>(0)))
}

/// Does nothing if the slot is in use or does not exist.
pub(super) async fn drop_slot(client: &Client, name: &str) -> Result<(), Error> {
    let sql = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
               WHERE slot_name = $1::text";
    let Err(error) = client.execute(sql, &[&name]).await else { return Ok(()) };
    match error.code() {
        Some(&SqlState::UNDEFINED_OBJECT | &SqlState::OBJECT_IN_USE) => Ok(()),
        Some(&SqlState::INSUFFICIENT_PRIVILEGE) => Err(Error::Setting {
            problem: format!("this role lacks REPLICATION, so it cannot drop slot {name}"),
            fix: format!("run this as the nodes' role: SELECT pg_drop_replication_slot('{name}')"),
        }),
        _ => Err(error.into()),
    }
}

/// Drops every node's slot, or fails if one is in use. PostgreSQL drops the copies that it has made.
pub(crate) async fn drop_unused_slots(client: &Client) -> Result<(), Error> {
    let rows = client
        .query(&format!("SELECT name, active FROM {SLOTS_SQL} WHERE NOT is_replica"), &[])
        .await?;
    if let Some(row) = rows.iter().find(|row| row.get("active")) {
        return Err(Error::Setting {
            problem: format!("a node is using replication slot {}", row.get::<_, &str>("name")),
            fix: "stop every node first".into(),
        });
    }
    for row in rows {
        drop_slot(client, row.get("name")).await?;
    }
    Ok(())
}

/// Makes room for a new slot by dropping the unused ones that are furthest behind, and returns
/// the slot that is best to copy.
pub(super) async fn prepare_creation(client: &Client) -> Result<Option<String>, Error> {
    let sql = format!(
        "SELECT name FROM {SLOTS_SQL} WHERE NOT active ORDER BY confirmed_flush_lsn
         LIMIT greatest(0, 2 - current_setting('max_replication_slots')::integer
                           + (SELECT count(*) FROM pg_replication_slots))"
    );
    for row in client.query(&sql, &[]).await? {
        drop_slot(client, row.get(0)).await?;
    }
    // A slot from an earlier epoch may have sat on a standby, where PostgreSQL 15 lets replay
    // remove the catalog rows that it needs. A copy would retain as much WAL as its source.
    let sql = format!(
        "SELECT name FROM {SLOTS_SQL} WHERE is_valid AND confirmed_flush_lsn IS NOT NULL
         AND (active OR pg_current_wal_lsn() - confirmed_flush_lsn < {COPY_LAG_BYTES_MAX}
              AND confirmed_flush_lsn > (SELECT max(start_lsn) FROM muster.epochs
                                         WHERE started_at = pg_postmaster_start_time()))
         AND NOT (temporary AND pg_current_wal_lsn() - restart_lsn > {RETAINED_BYTES_MAX_SQL})
         ORDER BY confirmed_flush_lsn DESC LIMIT 1"
    );
    Ok(client.query_opt(&sql, &[]).await?.map(|row| row.get(0)))
}

/// Creates slot `name` and returns its position. Copying `source` is immediate; without one, this
/// waits until the transactions that are open have ended.
pub(super) async fn create_slot(
    Upstream { context, control, slot_kind, .. }: &Upstream,
    replication: &mut ReplicationConnection,
    name: &str,
    source: Option<String>,
) -> Result<u64, Error> {
    let (client, kind) = (control.get_client(), *slot_kind);
    let initial_name = format!("{name}_initial");
    if source.is_none() {
        // Unlike `CREATE_REPLICATION_SLOT`, SQL starts `client_connection_check_interval`. Without it,
        // a walsender that waits for a transaction outlives its connection and retains WAL.
        let sql = format!(
            "SELECT pg_create_logical_replication_slot('{initial_name}', 'pgoutput', true)"
        );
        replication.run_query(&sql).await?;
        wait_for_open_transactions(client).await?;
    }
    context.own_slots.lock().unwrap().insert(name.to_owned(), Some(replication.process_id));
    let sql = format!(
        "SELECT pg_copy_logical_replication_slot('{}', '{name}', {})",
        source.as_ref().unwrap_or(&initial_name),
        kind == SlotKind::Temporary
    );
    replication.run_query(&sql).await?;
    if source.is_none() {
        replication.run_query(&format!("DROP_REPLICATION_SLOT {initial_name}")).await?;
    }
    if kind == SlotKind::Failover {
        replication.run_query(&format!("ALTER_REPLICATION_SLOT {name} (FAILOVER true)")).await?;
    }
    let sql = format!("SELECT confirmed_flush_lsn FROM {SLOTS_SQL} WHERE name = $1");
    Ok(client.query_one(&sql, &[&name]).await?.try_get::<_, PgLsn>(0)?.into())
}

/// A transaction may have written its commit record before a new slot's position and still be
/// invisible. Nothing tells it from one that is still open, so this waits for both.
async fn wait_for_open_transactions(client: &Client) -> Result<(), Error> {
    let row = client.query_one("SELECT pg_current_xact_id()::text", &[]).await?;
    let sql = "SELECT FROM pg_current_snapshot() AS s WHERE pg_snapshot_xmin(s) > $1::text::xid8";
    while client.query_opt(sql, &[&row.get::<_, &str>(0)]).await?.is_none() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Drops the slots that stay unused on `endpoint`: those of dead nodes, and those left on a former
/// primary, where they would also block slot synchronization. Dropping a slot is always safe; if
/// its node returns, it rebuilds its views.
pub(super) async fn drop_abandoned_slots(
    context: Arc<Context>,
    endpoint: Endpoint,
) -> Result<Infallible, Error> {
    let timeout = context.options.abandoned_slot_timeout;
    let sql = format!(
        "SELECT name, pg_is_in_recovery() FROM {SLOTS_SQL} WHERE NOT active AND NOT is_replica"
    );
    let mut unused_since = HashMap::<String, Instant>::default();
    loop {
        tokio::time::sleep(timeout / 12).await;
        let previous = std::mem::take(&mut unused_since);
        // The relaying node does this for all, which saves each other node a connection.
        if context.get_slot().is_some_and(|slot| !slot.is_own) {
            continue;
        }
        let round = async {
            let connection = context.connector.open(&endpoint).await?;
            for row in connection.client.query(&sql, &[]).await? {
                let (name, is_standby): (String, bool) = (row.get(0), row.get(1));
                let since = previous.get(&name).copied().unwrap_or_else(Instant::now);
                if is_standby || since.elapsed() >= timeout {
                    tracing::info!(name, %endpoint, "dropping an abandoned replication slot");
                    drop_slot(&connection.client, &name).await?;
                }
                unused_since.insert(name, since);
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = run_with_timeout("listing slots", CONTROL_TIMEOUT, round).await {
            tracing::debug!(%error, %endpoint, "cannot look for abandoned replication slots");
        }
    }
}
