//! The devices of a shard, as its nodes have last seen them.

use std::time::{Duration, SystemTime};

use muster_postgres::Client;
use serde::{Deserialize, Serialize};
use tokio_postgres::types::Json;
use uuid::Uuid;

use super::nodes::ask_nodes;
use crate::ServerError;
use crate::operations::requests::Request;

const RECORDING_TIMEOUT: Duration = Duration::from_secs(10);

/// A record from before `$1` is not that of an open session. A device that another shard has taken over is not listed.
const DEVICES_SQL: &str = "
    SELECT to_json(listed) FROM (
        SELECT subject, device_id, shard_key, is_open AS is_connected, node_url, last_contact_at::timestamptz(0),
               protocol_version, catalog_id,
               CASE WHEN is_open THEN lag_ms ELSE lag_ms + (extract(epoch FROM now() - last_contact_at) * 1000)::bigint END AS lag_ms,
               (SELECT least(coalesce(sum(greatest(value::numeric - coalesce(sequence, 0), 0)), 0), 1e18)::bigint FROM jsonb_each_text(last_sequences)
                LEFT JOIN muster.write_streams AS s ON (s.subject, s.device_id, stream_id) = (own.subject, own.device_id, key::uuid)
               ) AS pending_write_count,
               (SELECT min(code) FROM muster.waiting_writes AS w WHERE (w.subject, w.device_id) = (own.subject, own.device_id)) AS blocked_code,
               EXISTS (SELECT FROM muster.revocations AS r WHERE r.subject = own.subject AND (r.device_id = own.device_id) IS NOT FALSE) AS is_revoked
        FROM muster.devices AS own, LATERAL (SELECT is_connected AND recorded_at >= $1) AS state (is_open)
        WHERE (subject = $2) IS NOT FALSE AND ($3::text IS NULL OR shard_key = $3) AND NOT EXISTS (
            SELECT FROM muster.shard_devices AS d
            WHERE (d.subject, d.device_id) = (own.subject, own.device_id) AND d.shard_key IS NULL AND last_key IS NOT NULL)
        ORDER BY subject, device_id) AS listed";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceReport {
    pub subject: String,
    pub device_id: Uuid,
    pub shard_key: Option<String>,
    pub is_connected: bool,
    /// The node of its last connection.
    pub node_url: String,
    pub last_contact_at: String,
    /// 3 for the SDKs of 0.3.0, and 4 for those of 0.4.0.
    pub protocol_version: u16,
    pub catalog_id: Option<String>,
    /// How far its data may be behind the database.
    pub lag_ms: u64,
    /// The undecided writes that it has reported or pushed. It may have more.
    pub pending_write_count: u64,
    /// Why its first pending write waits.
    pub blocked_code: Option<String>,
    pub is_revoked: bool,
}

pub struct FleetReport {
    pub devices: Vec<DeviceReport>,
    /// The URL and the error of each live node that did not answer. Its devices are listed as disconnected.
    pub node_errors: Vec<(String, String)>,
}

pub async fn list_devices(
    client: &Client,
    subject: Option<&str>,
    shard_key: Option<&str>,
) -> Result<FleetReport, ServerError> {
    let asked_at: SystemTime = client.query_one("SELECT now()", &[]).await?.get(0);
    let replies = ask_nodes::<()>(client, &Request::RecordDevices, RECORDING_TIMEOUT).await?;
    let node_errors =
        replies.into_iter().filter_map(|reply| Some((reply.url, reply.result.err()?)));
    let rows = client.query(DEVICES_SQL, &[&asked_at, &subject, &shard_key]).await?;
    let devices = rows.iter().map(|row| row.try_get(0).map(|Json(device)| device));
    Ok(FleetReport {
        devices: devices.collect::<Result<_, _>>()?,
        node_errors: node_errors.collect(),
    })
}
