//! What a node concludes from the other nodes: its part of the database's connections, and where
//! its devices would be better off.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use muster_postgres::ShardSize;
use tokio_postgres::types::Type;

use crate::ServerError;
use crate::connections::session::lock;
use crate::node::{Node, STREAM_LOST};

/// With this lag the node stops serving. It exceeds the time to leave a slow relay.
const SLOW_LAG: Duration = Duration::from_millis(2500);
/// Below this lag a node is up to date.
const NORMAL_LAG: Duration = Duration::from_millis(500);

/// A node whose source of the change stream is slow sends its devices to nodes that are up to date.
/// The lag of an overloaded node moves no device: its load would only overload the next node.
pub(super) async fn read_peers(node: &Node) -> Result<(), ServerError> {
    let sql = "SELECT count(*), current_setting('max_connections')::bigint,
                      bool_or(is_ready AND (status ->> 'stream_lag_ms')::bigint < $2) IS TRUE
               FROM muster.live_nodes WHERE url <> $1";
    let lag_ms = NORMAL_LAG.as_millis() as i64;
    let parameters = [(&node.url as _, Type::TEXT), (&lag_ms as _, Type::INT8)];
    let row = node.control.query(sql, &parameters).await?.remove(0);
    let [peer_count, max_connections] = [0, 1].map(|index| row.get::<_, i64>(index) as usize);
    node.database.set_shard_size(ShardSize { node_count: peer_count + 1, max_connections });
    node.database.set_device_count(node.metrics.sessions.get() as usize);

    let statistics = node.database.get_statistics();
    let is_slow = match node.is_behind_peers.load(Ordering::Relaxed) {
        true => statistics.stream_lag >= NORMAL_LAG,
        false => statistics.stream_lag >= SLOW_LAG && statistics.is_stream_source_slow,
    };
    node.is_behind_peers.store(is_slow && row.get::<_, bool>(2), Ordering::Relaxed);
    Ok(())
}

/// Nodes that start together count on each other before they follow the change stream. Otherwise the
/// first to be ready would place every device on itself.
pub(super) async fn update_router(node: &Node) -> Result<(), ServerError> {
    let sql = "SELECT url FROM muster.live_nodes WHERE is_ready OR status ->> 'problem' = $1";
    let problem = lock(&node.router).is_starting(Instant::now()).then_some(STREAM_LOST);
    let rows = node.control.query(sql, &[(&problem, Type::TEXT)]).await?;
    lock(&node.router).set_ready_urls(rows.iter().map(|row| row.get(0)).collect(), Instant::now());
    Ok(())
}
