//! Records each device's last connection in `muster.devices`, in batches that no connection waits for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use muster_postgres::PooledStatement;
use muster_protocol::{ClientMessage, PROTOCOL_VERSION, SetRequest, StreamId};
use serde::Serialize;
use tokio_postgres::types::Type;
use uuid::Uuid;

use crate::ServerError;
use crate::connections::session::{Session, lock};
use crate::definitions::format_definition_id;
use crate::node::Node;

const BATCH_INTERVAL: Duration = Duration::from_secs(5);
/// If its node is killed, a device's last contact is recorded at most this much too early.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// Keeps each statement short, because fetches share its connection.
const BATCH_SIZE_MAX: usize = 250;
/// Further ended sessions are not recorded while the database is unavailable.
const QUEUED_RECORD_COUNT_MAX: usize = 100_000;

/// The order of the rows prevents deadlocks between nodes.
const RECORD_SQL: &str = "
    INSERT INTO muster.devices AS old
    SELECT DISTINCT ON (subject, device_id) subject, device_id, shard_key, $1, session_id, is_connected,
           now() - silence_ms * interval '1 ms', now(), protocol_version, catalog_id, lag_ms, last_sequences
    FROM json_to_recordset($2::json) AS own (
        subject text COLLATE \"C\", device_id uuid, shard_key text, session_id bigint, is_connected boolean, silence_ms bigint,
        protocol_version integer, catalog_id text, lag_ms bigint, last_sequences jsonb)
    ORDER BY subject, device_id, silence_ms, is_connected
    ON CONFLICT (subject, device_id) DO UPDATE
    SET (shard_key, node_url, session_id, is_connected, last_contact_at, recorded_at, protocol_version, catalog_id, lag_ms, last_sequences)
        = (excluded.shard_key, $1, excluded.session_id, excluded.is_connected, excluded.last_contact_at, now(),
           excluded.protocol_version, excluded.catalog_id, excluded.lag_ms, excluded.last_sequences)
    WHERE (old.node_url, old.session_id) = ($1, excluded.session_id) OR old.last_contact_at < excluded.last_contact_at";

pub(crate) struct DeviceActivity {
    contact_at: Instant,
    /// When the device last acknowledged data, or was seen to have none to acknowledge.
    acknowledged_at: Instant,
    /// The last write that it has pushed.
    pushed: Option<(StreamId, u64)>,
    recorded_at: Option<Instant>,
}

impl Default for DeviceActivity {
    fn default() -> Self {
        let now = Instant::now();
        Self { contact_at: now, acknowledged_at: now, pushed: None, recorded_at: None }
    }
}

impl DeviceActivity {
    pub fn record_messages(&mut self, messages: &[ClientMessage]) {
        self.contact_at = Instant::now();
        for message in messages {
            match message {
                ClientMessage::AcknowledgeCheckpoint
                | ClientMessage::Set(SetRequest::Acknowledge(_)) => {
                    self.acknowledged_at = self.contact_at;
                }
                ClientMessage::Push(push) => {
                    let end = push.first_sequence.saturating_add(push.mutations.len() as u64);
                    let earlier = self.pushed.filter(|(id, _)| *id == push.stream_id);
                    let sequence =
                        earlier.map_or(0, |earlier| earlier.1).max(end.saturating_sub(1));
                    self.pushed = Some((push.stream_id, sequence));
                }
                _ => {}
            }
        }
    }
}

#[derive(Serialize)]
pub(crate) struct DeviceRecord {
    subject: String,
    device_id: Uuid,
    shard_key: Option<String>,
    session_id: i64,
    is_connected: bool,
    #[serde(rename = "silence_ms", serialize_with = "serialize_age")]
    contact_at: Instant,
    protocol_version: u16,
    catalog_id: Option<String>,
    lag_ms: u64,
    last_sequences: BTreeMap<Uuid, u64>,
}

fn serialize_age<S: serde::Serializer>(time: &Instant, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(time.elapsed().as_millis() as u64)
}

/// `None` if the device was not welcomed, or if its last record is younger than `age_max`.
fn create_record(session: &Session, is_connected: bool, age_max: Duration) -> Option<DeviceRecord> {
    let catalog_id = session.catalog_delivery.get_deployed_id()?.map(format_definition_id);
    let (mut activity, now) = (lock(&session.activity), Instant::now());
    let unacknowledged = [&session.unacknowledged_count, &session.unacknowledged_set_bytes];
    if unacknowledged.iter().all(|count| count.load(Ordering::Relaxed) == 0) {
        activity.acknowledged_at = now;
    }
    if activity.recorded_at.is_some_and(|time| now - time < age_max) {
        return None;
    }
    activity.recorded_at = Some(now);
    let mut last_sequences = BTreeMap::new();
    let streams = session.streams.iter().map(|stream| (stream.stream_id, stream.last_sequence));
    for (id, sequence) in streams.chain(activity.pushed) {
        let last = last_sequences.entry(Uuid::from_bytes(id.0)).or_default();
        *last = sequence.max(*last);
    }
    Some(DeviceRecord {
        subject: session.token.load().subject.to_string(),
        device_id: Uuid::from_bytes(session.device_id.0),
        shard_key: session.shard_key.clone(),
        session_id: session.id.cast_signed(),
        is_connected,
        contact_at: activity.contact_at,
        protocol_version: if session.history.has_protocol_version_4() {
            PROTOCOL_VERSION
        } else {
            3
        },
        catalog_id,
        lag_ms: (now - activity.acknowledged_at).as_millis() as u64,
        last_sequences,
    })
}

pub(crate) fn record_disconnection(node: &Node, session: &Session) {
    let record = create_record(session, false, Duration::ZERO);
    let mut records = lock(&node.device_records);
    if records.len() < QUEUED_RECORD_COUNT_MAX {
        records.extend(record);
    }
}

/// Writes the ended sessions, and the open ones whose last record is older than `age_max`.
pub(crate) async fn record_devices(node: &Node, age_max: Duration) -> Result<(), ServerError> {
    let stream_lag_ms = node.database.get_statistics().stream_lag.as_millis() as u64;
    let sessions = node.sessions.list_sessions();
    let open = sessions.iter().filter_map(|session| create_record(session, true, age_max));
    let open = Vec::from_iter(
        open.map(|open| DeviceRecord { lag_ms: open.lag_ms + stream_lag_ms, ..open }),
    );
    for batch in open.chunks(BATCH_SIZE_MAX) {
        write_records(node, batch).await?;
    }
    let mut ended = std::mem::take(&mut *lock(&node.device_records));
    while !ended.is_empty() {
        let start = ended.len().saturating_sub(BATCH_SIZE_MAX);
        match write_records(node, &ended[start..]).await {
            Err(error) if error.is_transient() => {
                lock(&node.device_records).append(&mut ended);
                return Err(error);
            }
            result => result?,
        }
        ended.truncate(start);
    }
    Ok(())
}

async fn write_records(node: &Node, records: &[DeviceRecord]) -> Result<(), ServerError> {
    let records = serde_json::json!(records).to_string();
    let parameters = [(&node.url as _, Type::TEXT), (&records as _, Type::TEXT)];
    node.database.query(PooledStatement::BACKGROUND, RECORD_SQL, &parameters).await?;
    Ok(())
}

pub(crate) async fn record_devices_periodically(node: Arc<Node>) {
    loop {
        tokio::time::sleep(BATCH_INTERVAL).await;
        if let Err(error) = record_devices(&node, RENEWAL_INTERVAL).await {
            tracing::debug!(%error, "cannot record the devices");
        }
    }
}
