//! Observes and cancels the node's statements from another connection.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tokio::time::Instant;
use tokio_postgres::Row;
use tokio_postgres::types::{ToSql, Type};

use super::link_probe::LinkProbe;
use crate::connection::{Connection, Traffic};
use crate::error::{Error, run_with_timeout};
use crate::pool::{CONTROL_TIMEOUT, DatabaseSession};

const LOSS_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A connection is lost when both ends have waited for each other for this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(2);
/// A request gets more time, as if the link had this rate: the kernel accepts bytes long before they arrive.
const UPLOAD_BYTES_PER_S: f64 = 32_000.0;

/// The link is probed after each such number of samples in which a statement has waited for it.
const PROBE_SAMPLE_COUNT: usize = 4;

/// A backend's `Activity`, as the index of its variant.
const ACTIVITY_SQL: &str = "CASE
    WHEN wait_event_type = 'Client' THEN 0
    WHEN wait_event ~* '^(wal|syncrep|advisory|extend)' THEN 1
    WHEN wait_event_type = 'IO' THEN 2
    WHEN wait_event_type IN ('Lock', 'Timeout', 'Extension') THEN 3
    ELSE 4 END";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Activity {
    /// It waits for this node, or has ended.
    Idle,
    /// It waits for something that delays every statement alike: the WAL, the standbys, or the keys
    /// of another node's push.
    Delayed,
    Reading,
    Blocked,
    Working,
}

#[derive(Default)]
struct Sample {
    taken_at: Option<Instant>,
    activities: HashMap<i32, Activity>,
}

#[derive(Default)]
pub(crate) struct Monitor {
    /// The change stream's control connection. It is never idle, so no proxy expires it.
    connection: Mutex<Weak<Connection>>,
    /// The backends that statements have asked about since the last sample.
    requested_ids: Mutex<HashSet<i32>>,
    sample: tokio::sync::Mutex<Sample>,
    pub link_probe: LinkProbe,
}

impl Monitor {
    pub fn set_session(&self, session: &DatabaseSession) {
        *self.connection.lock().unwrap() = Arc::downgrade(session.get_connection());
    }

    /// The backend's activity at some time after `since`, if that is known. Statements share samples.
    pub(super) async fn get_activity(&self, process_id: i32, since: Instant) -> Option<Activity> {
        use Activity::*;
        self.requested_ids.lock().unwrap().insert(process_id);
        let mut sample = self.sample.lock().await;
        if sample.taken_at < Some(since) || !sample.activities.contains_key(&process_id) {
            let mut ids = Vec::from_iter(self.requested_ids.lock().unwrap().drain());
            ids.push(process_id);
            let sql = format!(
                "SELECT pid, {ACTIVITY_SQL} FROM unnest($1) AS id, pg_stat_get_activity(id)"
            );
            let taken_at = Some(Instant::now());
            let rows = self.query(&sql, (&ids, Type::INT4_ARRAY)).await?;
            let mut activities = HashMap::from_iter(ids.into_iter().map(|id| (id, Idle)));
            activities.extend(rows.iter().map(|row| {
                let index = row.get::<_, i32>(1) as usize;
                (row.get::<_, i32>(0), [Idle, Delayed, Reading, Blocked, Working][index])
            }));
            *sample = Sample { taken_at, activities };
        }
        sample.activities.get(&process_id).copied()
    }

    /// Cancels the backend's statement unless it is idle or delayed. `None` if the outcome is unknown.
    pub(super) async fn cancel_statement(&self, process_id: i32) -> Option<bool> {
        let sql = format!(
            "SELECT pg_cancel_backend(pid) FROM pg_stat_get_activity($1) WHERE {ACTIVITY_SQL} > 1"
        );
        Some(!self.query(&sql, (&process_id, Type::INT4)).await?.is_empty())
    }

    /// Returns whether the backend is known to have waited that long.
    pub(super) async fn cancel_lock_wait(&self, process_id: i32, timeout: Duration) -> bool {
        let sql = format!(
            "SELECT pg_cancel_backend(pid) FROM pg_locks
             WHERE pid = $1 AND waitstart < clock_timestamp() - interval '{} ms' LIMIT 1",
            timeout.as_millis()
        );
        self.query(&sql, (&process_id, Type::INT4)).await.is_some_and(|rows| !rows.is_empty())
    }

    /// Returns when nothing arrives on a connection although its backend waits for the node. Call it
    /// before the request is sent, and poll it only while the node waits for that connection.
    pub fn wait_until_lost(
        &self,
        session: &DatabaseSession,
    ) -> impl Future<Output = Error> + use<'_> {
        let traffic = session.get_connection().traffic.clone();
        self.watch_traffic(session.process_id, traffic.get_sent_count(), traffic)
    }

    async fn watch_traffic(
        &self,
        process_id: i32,
        first_sent_count: usize,
        traffic: Arc<Traffic>,
    ) -> Error {
        let (mut received_count, mut idle_time) = (traffic.get_received_count(), Duration::ZERO);
        let mut link_sample_count = 0;
        loop {
            // It counts samples and reads no clock, so a pause of this process is no loss.
            tokio::time::sleep(LOSS_SAMPLE_INTERVAL).await;
            let previous_count =
                std::mem::replace(&mut received_count, traffic.get_received_count());
            let since = Instant::now() - LOSS_SAMPLE_INTERVAL / 2;
            let is_idle = previous_count == received_count
                && self.get_activity(process_id, since).await == Some(Activity::Idle)
                && traffic.get_received_count() == received_count;
            idle_time = if is_idle { idle_time + LOSS_SAMPLE_INTERVAL } else { Duration::ZERO };
            if is_idle || previous_count != traffic.get_received_count() {
                link_sample_count += 1;
                if link_sample_count % PROBE_SAMPLE_COUNT == 0 {
                    self.link_probe.request_probe();
                }
            }
            let upload_s =
                (traffic.get_sent_count() - first_sent_count) as f64 / UPLOAD_BYTES_PER_S;
            if idle_time >= LOSS_TIMEOUT + Duration::from_secs_f64(upload_s) {
                tracing::warn!(
                    process_id,
                    "a database connection carries no data, so it is closed"
                );
                return Error::Interrupted("the connection to the database was lost".into());
            }
        }
    }

    async fn query(&self, sql: &str, parameter: (&(dyn ToSql + Sync), Type)) -> Option<Vec<Row>> {
        let (connection, parameters) = (self.connection.lock().unwrap().upgrade()?, [parameter]);
        let query = connection.client.query_typed(sql, &parameters);
        let result = run_with_timeout("monitoring a statement", CONTROL_TIMEOUT, query).await;
        result.inspect_err(|error| tracing::debug!(%error, "cannot monitor a statement")).ok()
    }
}
