//! The periodic work of a replication session.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::select_all;
use tokio_postgres::error::SqlState;

use super::barrier::HEARTBEAT_INTERVAL;
use super::context::Context;
use crate::connection::Endpoint;
use crate::error::{Error, run_with_timeout};
use crate::fetch::take_snapshot;
use crate::pool::{CONTROL_TIMEOUT, DatabaseSession};
use crate::schema::RECORD_SQL;
use crate::sets::END_BLOCKING_SCANS_SQL;

/// The other hosts are asked for a newer primary while nothing has been released for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// A stream that resumes, or that copies the slot, first reads the WAL from `restart_lsn`. That only
/// advances at a record of the running transactions, which PostgreSQL writes every 15 s. From version
/// 16 on, the slot's owner asks for one while the slot is this far behind. Each costs the walsender
/// a few fsyncs, so a quiet database gets none (journal/change-stream.md).
const RESTART_LAG_BYTES_MAX: i64 = 16 << 20;
/// A standby keeps its copy of a slot only once such records have advanced the slot, and it doubles the
/// delay between attempts up to 30 s. The first rounds after a standby has connected each ask for one.
const STANDBY_SNAPSHOT_ROUND_COUNT: u64 = 60;

const REPAIR_SQL: &str = "
    SELECT CASE WHEN EXISTS (SELECT FROM muster.tables WHERE problem IS NOT NULL)
                THEN muster.repair_identity() ELSE false END";
/// The most repairs in one round.
const REPAIR_COUNT_MAX: usize = 20;

/// The clock stands still until a deployed query reads it.
const CLOCK_SQL: &str = "
    SELECT muster.advance_clock() FROM muster.tables WHERE (schema_name, table_name) = ('muster', 'clock')";

const STATE_SQL: &str = "
    SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND active),
           muster.get_epoch(),
           (SELECT (pg_current_wal_lsn() - restart_lsn > $2::bigint OR $3)
                   AND has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE')
            FROM pg_replication_slots WHERE slot_name = $1) IS TRUE,
           (SELECT source IN ('database', 'global') FROM pg_settings WHERE name = 'TimeZone')
           AND NOT EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) AS setting
                           WHERE setrole = 0 AND setting ILIKE 'TimeZone=%' AND setdatabase IN
                               (0, (SELECT oid FROM pg_database WHERE datname = current_database()))),
           ARRAY(SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'physical' AND active),
           (extract(epoch FROM statement_timestamp()) * 1000000)::bigint";

/// What a round keeps from the earlier ones.
#[derive(Default)]
struct RoundState {
    /// The node's own slot was inactive.
    was_inactive: bool,
    /// The walsenders of the standbys.
    sender_pids: Vec<i32>,
    remaining_snapshot_count: u64,
}

/// Once a second: advances the LSN to acknowledge, records DDL that no trigger saw, loads new
/// catalogs, ends scans that block DDL, and notices a replication connection that the server has given up.
pub(super) async fn run_maintenance(
    context: Arc<Context>,
    mut session: DatabaseSession,
) -> Result<Infallible, Error> {
    let mut state = RoundState::default();
    loop {
        let round = run_round(&context, &mut session, &mut state);
        match run_with_timeout("stream maintenance", CONTROL_TIMEOUT, round).await {
            // A dump is being loaded. PostgreSQL 18 continues the stream without its publication.
            Err(error) if error.get_code() == Some(&SqlState::CANNOT_CONNECT_NOW) => {
                return Err(error);
            }
            // The stream itself is intact, and a lost connection fails the next round.
            Err(error)
                if error.get_code().is_some() || matches!(error, Error::InvalidCatalog(_)) =>
            {
                tracing::warn!(%error, "stream maintenance failed");
            }
            result => result?,
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn run_round(
    context: &Context,
    session: &mut DatabaseSession,
    state: &mut RoundState,
) -> Result<(), Error> {
    let snapshot = take_snapshot(session).await?;
    context.progress.lock().unwrap().handle_snapshot(&snapshot);

    let statement = session.prepare(STATE_SQL).await?;
    let client = session.get_client();
    let slot = context.get_slot();
    let slot_name = slot.as_ref().map_or("", |slot| &slot.name);
    let has_new_standby = state.remaining_snapshot_count > 0;
    let row = client
        .query_one(&statement, &[&slot_name, &RESTART_LAG_BYTES_MAX, &has_new_standby])
        .await?;
    let sender_pids: Vec<i32> = row.get(4);
    state.remaining_snapshot_count =
        match sender_pids.iter().all(|pid| state.sender_pids.contains(pid)) {
            true => state.remaining_snapshot_count.saturating_sub(1),
            false => STANDBY_SNAPSHOT_ROUND_COUNT,
        };
    state.sender_pids = sender_pids;
    // The reader handles the end of a relay, and drops the node's own slot when it joins one.
    let is_inactive = !row.get::<_, bool>(0)
        && context.get_slot().is_some_and(|now| now.is_own && now.name == slot_name);
    // The reader also reconnects to get past a transaction. A session that ended then would be
    // followed by one that begins with the same transaction and the same first round.
    if std::mem::replace(&mut state.was_inactive, is_inactive) && is_inactive {
        return Err(Error::Interrupted(format!("replication slot {slot_name} is not active")));
    }
    if row.get::<_, i64>(1).cast_unsigned() != session.epoch {
        return Err(Error::Interrupted("the database was restored from a dump".into()));
    }
    // Only a new session learns the server's time zone, which the clock needs from now on.
    if row.get(3) {
        return Err(Error::Interrupted("the database's time zone was reset".into()));
    }
    if row.get(2) && slot.is_some_and(|slot| slot.is_own) {
        client.batch_execute("SELECT pg_log_standby_snapshot()").await?;
    }
    client.batch_execute(END_BLOCKING_SCANS_SQL).await?;
    client.batch_execute(CLOCK_SQL).await?;
    client.batch_execute(RECORD_SQL).await?;
    context.history.refresh_state(client, session.epoch).await?;
    for _ in 0..REPAIR_COUNT_MAX {
        if !client.query_typed_one(REPAIR_SQL, &[]).await?.get::<_, bool>(0) {
            break;
        }
    }
    context.deployments.refresh(client).await?;
    context.deployments.read_at_us.store(row.get(5), Ordering::Release);
    Ok(())
}

/// Fails when another host has been promoted. A deposed primary can keep its connections open.
pub(super) async fn watch_for_promotion(
    context: Arc<Context>,
    current: Endpoint,
    timeline: u32,
) -> Result<Infallible, Error> {
    let watch_host = async |endpoint: &Endpoint| loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        if context.progress.lock().unwrap().last_release_time.elapsed() > STALL_TIMEOUT
            && let Ok(Ok(Some(candidate))) =
                tokio::time::timeout(PROBE_TIMEOUT, context.connector.probe(endpoint)).await
            && candidate.timeline > timeline
        {
            return Error::Interrupted(format!("{endpoint} has been promoted"));
        }
    };
    let mut watches = Vec::new();
    for endpoint in context.connector.endpoints.iter().filter(|endpoint| **endpoint != current) {
        watches.push(Box::pin(watch_host(endpoint)));
    }
    if watches.is_empty() {
        return std::future::pending().await;
    }
    Err(select_all(watches).await.0)
}
