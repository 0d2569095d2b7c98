//! The state of a shard's nodes, and questions to all of them.

use std::time::Duration;

use muster_postgres::Client;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use tokio_postgres::types::Json;
use uuid::Uuid;

use crate::operations::requests::Request;
use crate::{NodeStatus, ServerError, VerificationReport};

const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    pub nodes: Vec<RegisteredNode>,
    pub slots: Vec<SlotStatus>,
    /// The tables that the change stream does not cover, and why.
    pub table_problems: Vec<(String, String)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RegisteredNode {
    pub url: String,
    /// False if the node has stopped renewing its registration; `status` is then its last one.
    pub is_live: bool,
    #[serde(flatten)]
    pub status: NodeStatus,
}

#[derive(Clone, Debug, Serialize)]
pub struct SlotStatus {
    pub name: String,
    pub is_active: bool,
    /// The WAL that the primary keeps for this slot.
    pub retained_wal_bytes: i64,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeReply<T> {
    pub url: String,
    pub result: Result<T, String>,
}

pub async fn get_cluster_status(client: &Client) -> Result<ClusterStatus, ServerError> {
    let sql = "SELECT url, url IN (SELECT url FROM muster.live_nodes), status
        FROM muster.nodes ORDER BY url";
    let mut nodes = Vec::new();
    for row in client.query(sql, &[]).await? {
        let Json(status) = row.try_get(2)?;
        nodes.push(RegisteredNode { url: row.get(0), is_live: row.get(1), status });
    }
    let sql =
        "SELECT slot_name::text, active, coalesce(pg_current_wal_lsn() - restart_lsn, 0)::bigint
        FROM pg_replication_slots
        WHERE database = current_database() AND starts_with(slot_name, 'muster') ORDER BY 1";
    let slots = client.query(sql, &[]).await?.into_iter().map(|row| SlotStatus {
        name: row.get(0),
        is_active: row.get(1),
        retained_wal_bytes: row.get(2),
    });
    let sql = "SELECT schema_name || '.' || table_name, problem FROM muster.tables
        WHERE problem IS NOT NULL ORDER BY 1";
    let problems = client.query(sql, &[]).await?.into_iter().map(|row| (row.get(0), row.get(1)));
    Ok(ClusterStatus { nodes, slots: slots.collect(), table_problems: problems.collect() })
}

/// Has every node compare its views with fresh SQL: all of them, or those of `query_names`.
pub async fn verify_cluster(
    client: &Client,
    query_names: Vec<String>,
    timeout: Duration,
) -> Result<Vec<NodeReply<VerificationReport>>, ServerError> {
    ask_nodes(client, &Request::Verify { query_names }, timeout).await
}

/// Returns one reply for each node that is live now.
pub(super) async fn ask_nodes<T: DeserializeOwned>(
    client: &Client,
    request: &Request,
    timeout: Duration,
) -> Result<Vec<NodeReply<T>>, ServerError> {
    let (id, deadline) = (Uuid::from_bytes(rand::random()), Instant::now() + timeout);
    let sql = "
        WITH expiry AS (DELETE FROM muster.node_requests WHERE created_at < now() - interval '1 day'),
        request AS (INSERT INTO muster.node_requests (id, content) VALUES ($1, $2))
        SELECT ARRAY(SELECT url FROM muster.live_nodes ORDER BY url)";
    let content = serde_json::json!(request).to_string();
    let urls: Vec<String> = client.query_one(sql, &[&id, &content]).await?.get(0);
    let sql = "SELECT u.url, content, u.url IN (SELECT url FROM muster.live_nodes)
        FROM unnest($2::text[]) AS u (url)
        LEFT JOIN muster.node_replies AS r ON r.request_id = $1 AND r.url = u.url ORDER BY 1";
    let rows = loop {
        let rows = client.query(sql, &[&id, &urls]).await?;
        let is_waiting =
            rows.iter().any(|row| row.get::<_, Option<&str>>(1).is_none() && row.get(2));
        if !is_waiting || Instant::now() >= deadline {
            break rows;
        }
        tokio::time::sleep(REPLY_POLL_INTERVAL).await;
    };
    client.execute("DELETE FROM muster.node_requests WHERE id = $1", &[&id]).await?;
    let replies = rows.iter().map(|row| NodeReply {
        url: row.get(0),
        result: match (row.get(1), row.get(2)) {
            (Some(content), _) => serde_json::from_str(content)
                .unwrap_or_else(|error| Err(format!("the node's reply is invalid: {error}"))),
            (None, true) => Err(format!("the node did not answer within {timeout:?}")),
            (None, false) => Err("the node has stopped".to_owned()),
        },
    });
    Ok(replies.collect())
}
