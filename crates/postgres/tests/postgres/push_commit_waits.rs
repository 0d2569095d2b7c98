//! Backlogs that wait for slow commits borrow the connections of reads.

use std::time::Instant;

use futures_util::future::join_all;
use muster_postgres::{PushOutcome, ShardSize};

use crate::support::*;

const WRITE_COUNT: u64 = 20;

#[tokio::test]
async fn slow_commits_raise_the_push_connections_within_the_nodes_share() {
    let fixture = Fixture::start().await;
    let node = fixture.start_node().await;
    // The node has 10 connections, of which pushes get 4 to 8.
    node.database.set_shard_size(ShardSize { node_count: 8, max_connections: 500 });
    for sql in ["commit_delay = 100000", "commit_siblings = 0"] {
        fixture.run_sql(&format!("ALTER SYSTEM SET {sql}"));
    }
    fixture.run_sql("SELECT pg_reload_conf()");
    let deadline = Instant::now() + TIMEOUT;
    for first_sequence in (1..).step_by(WRITE_COUNT as usize) {
        let create_backlog = |device: u8| {
            let writes = (first_sequence..first_sequence + WRITE_COUNT).map(|sequence| {
                let id = 256 * sequence as i64 + i64::from(device);
                create_mutation(&fixture.catalog, "add_item", &[("id", id), ("quantity", 1)])
            });
            create_push(device, first_sequence, writes.collect())
        };
        let pushes = (1..=32).map(|id| push_until_decided(&node.database, create_backlog(id)));
        let outcomes = join_all(pushes).await;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, PushOutcome::Committed(_))));
        let sql =
            "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'CALL muster.push_writes%'";
        let session_count: usize = fixture.run_sql(sql).parse().unwrap();
        assert!(session_count <= 8, "{session_count} sessions have run pushes");
        if session_count > 4 {
            return;
        }
        assert!(Instant::now() < deadline, "only {session_count} sessions have run pushes");
    }
}
