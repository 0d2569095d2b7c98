//! What a node concludes from the other nodes: its part of the database's connections and of its
//! machine's cores, and where its devices would be better off.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use muster_postgres::ShardSize;
use tokio_postgres::types::Type;

use super::POLL_INTERVAL;
use crate::ServerError;
use crate::connections::session::lock;
use crate::node::{Node, STREAM_LOST};
use crate::process::cpu_set::CPU_SET;

/// Below this lag a node is up to date. It is half of the lag at which a link counts as slow, so that
/// nodes with similar lags all keep their devices.
const NORMAL_LAG: Duration = Duration::from_millis(250);

/// It runs beside the registry's other statements, each of which takes long on a slow link.
pub(crate) async fn read_peers_periodically(node: Arc<Node>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // The registry reports this connection's failures.
        let _ = read_peers(&node).await;
    }
}

/// A node whose link to the database is slow sends its devices to nodes that are up to date.
/// The lag of an overloaded node moves no device: its load would only overload the next node.
pub(super) async fn read_peers(node: &Node) -> Result<(), ServerError> {
    // A node whose renewal is late is no longer live, but it still has its connections.
    let sql = "SELECT (SELECT count(*) FROM muster.nodes
                       WHERE url <> $1 AND renewed_at > now() - interval '15 seconds'),
                      current_setting('max_connections')::bigint,
                      bool_or(is_ready AND (status ->> 'stream_lag_ms')::bigint < $2
                              AND NOT status @> '{\"is_link_slow\": true}') IS TRUE,
                      count(*) FILTER (WHERE status ->> 'cpu_set_id' = $3)
               FROM muster.live_nodes WHERE url <> $1";
    let lag_ms = NORMAL_LAG.as_millis() as i64;
    let cpu_set_id = CPU_SET.as_ref().map(|cpu_set| &cpu_set.id);
    let parameters =
        [(&node.url as _, Type::TEXT), (&lag_ms as _, Type::INT8), (&cpu_set_id as _, Type::TEXT)];
    let row = node.control.query(sql, &parameters).await?.remove(0);
    let [peer_count, max_connections] = [0, 1].map(|index| row.get::<_, i64>(index) as usize);
    node.database.set_shard_size(ShardSize { node_count: peer_count + 1, max_connections });
    node.database.set_device_count(node.metrics.sessions.get() as usize);
    // Each partition that has views tests every change, so nodes on the same cores use one per core in all.
    if let (Some(cpu_set), None) = (&*CPU_SET, node.config.limits.partition_count) {
        let node_count = row.get::<_, i64>(3) as usize + 1;
        lock(&node.directory).limit_partitions(cpu_set.core_count.div_ceil(node_count));
    }

    let statistics = node.database.get_statistics();
    let is_slow = statistics.is_link_slow
        || match node.is_behind_peers.load(Ordering::Relaxed) {
            true => statistics.stream_lag >= NORMAL_LAG,
            false => statistics.is_stream_connection_slow,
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
