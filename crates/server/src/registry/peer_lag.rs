//! Sends the devices of a node with a slow source of the change stream to nodes that are up to date.
//!
//! The lag of an overloaded node moves no device: its load would only overload the next node.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio_postgres::types::Type;

use crate::ServerError;
use crate::node::Node;

/// With this lag the node stops serving. It exceeds the time to leave a slow relay.
const SLOW_LAG: Duration = Duration::from_millis(2500);
/// Below this lag a node is up to date.
const NORMAL_LAG: Duration = Duration::from_millis(500);

/// Updates `node.is_behind_peers`.
pub(super) async fn compare_lag(node: &Node) -> Result<(), ServerError> {
    let sql = "SELECT FROM muster.live_nodes
        WHERE is_ready AND url <> $1 AND (status ->> 'stream_lag_ms')::bigint < $2 LIMIT 1";
    let statistics = node.database.get_statistics();
    let is_slow = match node.is_behind_peers.load(Ordering::Relaxed) {
        true => statistics.stream_lag >= NORMAL_LAG,
        false => statistics.stream_lag >= SLOW_LAG && statistics.is_stream_source_slow,
    };
    let lag_ms = NORMAL_LAG.as_millis() as i64;
    let parameters = [(&node.url as _, Type::TEXT), (&lag_ms as _, Type::INT8)];
    let is_behind = is_slow && !node.control.query(sql, &parameters).await?.is_empty();
    node.is_behind_peers.store(is_behind, Ordering::Relaxed);
    Ok(())
}
