//! Listing the writes that wait, and rejecting one.

use muster_postgres::Client;
use serde::Serialize;
use tokio_postgres::error::SqlState;
use uuid::Uuid;

use crate::ServerError;

/// A write that blocks its device's later ones.
#[derive(Clone, Debug, Serialize)]
pub struct WaitingWrite {
    pub subject: String,
    pub device_id: Uuid,
    pub stream_id: Uuid,
    pub sequence: i64,
    pub started_at: String,
    /// Up to 30 s before the device's last attempt.
    pub retried_at: String,
    /// `None` if its definition is not deployed.
    pub mutation: Option<String>,
    pub arguments: Option<serde_json::Value>,
    pub code: String,
    pub detail: String,
}

/// The longest wait comes first.
pub async fn list_waiting_writes(
    client: &Client,
    subject: Option<&str>,
) -> Result<Vec<WaitingWrite>, ServerError> {
    let sql = "SELECT *, started_at::timestamptz(0)::text AS start, retried_at::timestamptz(0)::text AS retry
        FROM muster.waiting_writes WHERE (subject = $1) IS NOT FALSE ORDER BY started_at";
    let rows = client.query(sql, &[&subject]).await?;
    let writes = rows.iter().map(|row| WaitingWrite {
        subject: row.get("subject"),
        device_id: row.get("device_id"),
        stream_id: row.get("stream_id"),
        sequence: row.get("sequence"),
        started_at: row.get("start"),
        retried_at: row.get("retry"),
        mutation: row.get("mutation"),
        arguments: row.get("arguments"),
        code: row.get("code"),
        detail: row.get("detail"),
    });
    Ok(writes.collect())
}

/// Rejects a waiting write with `reason` for its user. Returns false if no such write waits. As in
/// a push, the compare-and-set of the stream's sequence decides a race with the device's retry.
pub async fn reject_waiting_write(
    client: &Client,
    subject: &str,
    (stream_id, sequence): (Uuid, i64),
    reason: &str,
) -> Result<bool, ServerError> {
    let sql = "
        WITH waiting AS (
            SELECT * FROM muster.waiting_writes WHERE (subject, stream_id, sequence) = ($1, $2, $3)),
        advanced AS (
            INSERT INTO muster.write_streams AS old (subject, device_id, stream_id, sequence, decisions)
            SELECT subject, device_id, stream_id, sequence,
                   ARRAY[sequence, muster.get_microseconds(clock_timestamp())]
            FROM waiting
            ON CONFLICT (subject, device_id, stream_id) DO UPDATE
            SET sequence = $3, updated_at = now(), decisions = excluded.decisions || old.decisions[:30]
            WHERE old.sequence = $3 - 1
            RETURNING device_id)
        INSERT INTO muster.rejections
            (subject, device_id, stream_id, sequence, code, reason, detail, mutation, arguments)
        SELECT subject, device_id, stream_id, sequence, 'rejected_by_operator', $4,
               concat($4::text, ' (it waited: ', detail, ')'), mutation, arguments
        FROM waiting JOIN advanced USING (device_id)";
    match client.execute(sql, &[&subject, &stream_id, &sequence, &reason]).await {
        Err(error) if error.code() == Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE) => {
            Err(ServerError::Operation(
                "this shard does not own the device, so another may have run the write; assign its key if \
                 that is fenced, or after a restore wait until the device has connected".into(),
            ))
        }
        result => Ok(result? > 0),
    }
}
