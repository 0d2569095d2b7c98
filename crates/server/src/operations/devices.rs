//! Revoking a device, and what support asks about one.

use std::time::Duration;

use muster_postgres::Client;
use serde::Serialize;
use uuid::Uuid;

use super::nodes::{NodeReply, ask_nodes};
use crate::operations::requests::Request;
use crate::{ServerError, SessionReport};

const INSPECT_TIMEOUT: Duration = Duration::from_secs(30);
const LISTED_ROW_COUNT_MAX: i64 = 50;

/// The newest streams and rejections come first.
#[derive(Clone, Debug, Serialize)]
pub struct SubjectReport {
    /// `None` stands for every device of the subject.
    pub revoked_device_ids: Vec<Option<Uuid>>,
    pub sessions: Vec<NodeReply<Vec<SessionReport>>>,
    pub streams: Vec<StreamReport>,
    pub rejections: Vec<RejectionReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct StreamReport {
    pub device_id: Uuid,
    pub stream_id: Uuid,
    /// Every mutation up to this one is applied or rejected.
    pub sequence: i64,
    pub updated_at: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct RejectionReport {
    pub device_id: Uuid,
    pub stream_id: Uuid,
    pub sequence: i64,
    pub rejected_at: String,
    pub mutation: Option<String>,
    pub arguments: Option<serde_json::Value>,
    pub code: String,
    pub reason: String,
    /// The whole error, which the device does not get.
    pub detail: Option<String>,
}

/// Cuts off one device, or every device of the subject. A repeated call writes too, so it also
/// waits for the standbys. Returns whether the revocation is new.
pub async fn revoke_access(
    client: &Client,
    subject: &str,
    device_id: Option<Uuid>,
) -> Result<bool, ServerError> {
    let sql = "INSERT INTO muster.revocations VALUES ($1, $2)
        ON CONFLICT (subject, device_id) DO UPDATE SET revoked_at = now() RETURNING xmax = 0";
    Ok(client.query_one(sql, &[&subject, &device_id]).await?.get(0))
}

/// Undoes the [`revoke_access`] with the same arguments. Returns whether there was one.
pub async fn restore_access(
    client: &Client,
    subject: &str,
    device_id: Option<Uuid>,
) -> Result<bool, ServerError> {
    // The schema of an earlier version lacks the first table.
    let sql =
        "SELECT name FROM unnest('{muster.lost_revocations, muster.revocations}'::text[]) AS name
        WHERE to_regclass(name) IS NOT NULL OR name = 'muster.revocations'";
    let mut deleted_count = 0;
    for row in client.query(sql, &[]).await? {
        let table: &str = row.get(0);
        let sql =
            format!("DELETE FROM {table} WHERE subject = $1 AND device_id IS NOT DISTINCT FROM $2");
        deleted_count += client.execute(&sql, &[&subject, &device_id]).await?;
    }
    Ok(deleted_count > 0)
}

pub async fn inspect_subject(
    client: &Client,
    subject: &str,
    device_id: Option<Uuid>,
) -> Result<SubjectReport, ServerError> {
    let request = Request::Inspect { subject: subject.to_owned() };
    let mut sessions: Vec<NodeReply<Vec<SessionReport>>> =
        ask_nodes(client, &request, INSPECT_TIMEOUT).await?;
    for reports in sessions.iter_mut().flat_map(|reply| &mut reply.result) {
        reports.retain(|report| device_id.is_none_or(|id| id == report.device_id));
    }
    let select_rows = async |columns: &str, table: &str, order: &str| {
        let sql = format!(
            "SELECT {columns} FROM muster.{table}
             WHERE subject = $1 AND (device_id = $2) IS NOT FALSE ORDER BY {order} LIMIT $3"
        );
        client.query(&sql, &[&subject, &device_id, &LISTED_ROW_COUNT_MAX]).await
    };
    let revocations = select_rows("device_id", "revocations", "revoked_at DESC").await?;
    let columns = "device_id, stream_id, sequence, updated_at::timestamptz(0)::text AS time";
    let streams = select_rows(columns, "write_streams", "updated_at DESC").await?;
    let columns = "device_id, stream_id, sequence, rejected_at::timestamptz(0)::text AS time,
        mutation, arguments, code, reason, detail";
    let rejections = select_rows(columns, "rejections", "rejected_at DESC, sequence DESC").await?;
    let streams = streams.iter().map(|row| StreamReport {
        device_id: row.get("device_id"),
        stream_id: row.get("stream_id"),
        sequence: row.get("sequence"),
        updated_at: row.get("time"),
    });
    let rejections = rejections.iter().map(|row| RejectionReport {
        device_id: row.get("device_id"),
        stream_id: row.get("stream_id"),
        sequence: row.get("sequence"),
        rejected_at: row.get("time"),
        mutation: row.get("mutation"),
        arguments: row.get("arguments"),
        code: row.get("code"),
        reason: row.get("reason"),
        detail: row.get("detail"),
    });
    Ok(SubjectReport {
        revoked_device_ids: revocations.iter().map(|row| row.get(0)).collect(),
        sessions,
        streams: streams.collect(),
        rejections: rejections.collect(),
    })
}
