//! Restarts, restores and the lifetime of replication slots on one server.

use std::time::Duration;

use muster_cluster::TestDatabase;
use muster_postgres::{Mutation, Options, PushOutcome, connect, create_grant_sql};
use muster_stream::StreamEvent;
use nix::sys::signal::{Signal, kill};

use crate::proxy::Proxy;
use crate::support::*;

const SLOT_COUNT_SQL: &str = "(SELECT count(*) FROM pg_replication_slots)";
const END_WALSENDER_SQL: &str = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots";

#[tokio::test(flavor = "multi_thread")]
async fn stream_resumes_after_a_lost_connection_and_in_a_new_epoch_after_a_crash() {
    let mut fixture = Fixture::start().await;
    let proxy = Proxy::start(&fixture.server);
    let mut node = Node::start(Options::new(&proxy.url)).await;
    let epoch = node.epoch;
    fixture.run_sql("INSERT INTO items VALUES (1)");
    assert_eq!(node.receive_summaries().await, ["items +1"]);

    proxy.cut_connections();
    node.wait_for_interruption().await;
    fixture.run_sql("INSERT INTO items VALUES (2)");
    assert_eq!(node.receive_summaries().await, ["items +2"]);
    assert_eq!(node.epoch, epoch);

    fixture.server.restart();
    fixture.run_sql("INSERT INTO items VALUES (3)");
    assert_eq!(node.receive_summaries().await, ["items +3"]);
    assert_ne!(node.epoch, epoch);
    assert_eq!(node.fetch_all("items").await.unwrap().epoch, node.epoch);
}

#[tokio::test(flavor = "multi_thread")]
async fn push_on_a_half_open_connection_is_retried_when_the_stream_reconnects() {
    let fixture = Fixture::start().await;
    let proxy = Proxy::start(&fixture.server);
    let node = Node::start(Options::new(&proxy.url)).await;
    // The node must reconnect before it gives the frozen push up, after 2 s, so no step starts a process.
    let client = fixture.connect().await;
    proxy.freeze_next_push();
    let outcome = node.database.push(create_push(1, 1, vec![Mutation::Tombstone]));
    wait_for_sql(&client, "EXISTS (SELECT FROM muster.write_streams)").await;
    client.batch_execute(END_WALSENDER_SQL).await.unwrap();
    assert!(matches!(outcome.await, PushOutcome::Retry(reason) if reason.contains("reconnected")));
}

#[tokio::test(flavor = "multi_thread")]
async fn push_that_is_queued_while_the_epoch_changes_does_not_run() {
    let fixture = Fixture::start().await;
    let proxy = Proxy::start(&fixture.server);
    let node = Node::start(Options::new(&proxy.url)).await;
    // The node must reconnect before it gives the frozen push up, after 2 s, so no step starts a process.
    let client = fixture.connect().await;
    proxy.freeze_next_push();
    let [_unanswered, queued] = [1, 2].map(|sequence| {
        let request = create_push(1, sequence, vec![Mutation::Tombstone]);
        node.database.push(muster_postgres::PushRequest { epoch: Some(node.epoch), ..request })
    });
    wait_for_sql(&client, "EXISTS (SELECT FROM muster.write_streams)").await;
    // A new epoch without a restart, which would also end the frozen push and fail the queued one.
    client.batch_execute("DELETE FROM muster.epochs").await.unwrap();
    client.batch_execute(END_WALSENDER_SQL).await.unwrap();
    assert!(matches!(queued.await, PushOutcome::OtherEpoch(epoch) if epoch != node.epoch));
    assert_eq!(fixture.run_sql("SELECT sequence FROM muster.write_streams"), "1");
}

/// The copy has the same system identifier and timeline and a valid slot, and its WAL grows past
/// the node's position before the node can connect.
#[tokio::test(flavor = "multi_thread")]
async fn older_copy_of_the_data_directory_resets_the_stream() {
    let mut fixture = Fixture::start().await;
    let password = "CREATE ROLE node SUPERUSER LOGIN PASSWORD 'secret'";
    fixture.run_sql(password);
    let url = format!("postgres://node:secret@127.0.0.1:{}/postgres", fixture.server.get_port());
    let mut node = Node::start(Options::new(&url)).await;
    let epoch = node.epoch;
    fixture.run_sql("ALTER ROLE node NOLOGIN");
    fixture.server.get_process().save_disk().unwrap();
    fixture.server.restart();
    fixture.run_sql("ALTER ROLE node LOGIN; INSERT INTO items VALUES (1)");
    assert_eq!(node.receive_summaries().await, ["items +1"]);

    fixture.server.get_process().restore_old_disk().unwrap();
    fixture.server.restart();
    fixture.run_sql("INSERT INTO items SELECT generate_series(2, 20000); ALTER ROLE node LOGIN");
    node.wait_for_interruption().await;
    assert!(matches!(node.receive_event().await, StreamEvent::Reset(_)));
    assert_ne!(node.epoch, epoch);
    node.receive_transactions().await;
    fixture.wait_for_sql(&format!("{SLOT_COUNT_SQL} = 1")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_or_advanced_slot_resets_the_stream() {
    let fixture = Fixture::start().await;
    fixture.run_sql("CREATE ROLE node SUPERUSER LOGIN PASSWORD 'secret'");
    let url = format!("postgres://node:secret@127.0.0.1:{}/postgres", fixture.server.get_port());
    let mut node = Node::start(Options::new(&url)).await;
    for (id, damage) in [
        (1, "pg_drop_replication_slot(slot_name)"),
        (2, "pg_replication_slot_advance(slot_name, pg_current_wal_lsn())"),
    ] {
        fixture.run_sql(
            "ALTER ROLE node NOLOGIN;
             SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'node'",
        );
        node.wait_for_interruption().await;
        fixture.run_sql(&format!(
            "INSERT INTO items VALUES ({id}); SELECT {damage} FROM pg_replication_slots;
             ALTER ROLE node LOGIN"
        ));
        assert!(matches!(node.receive_event().await, StreamEvent::Reset(_)), "{damage}");
        assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), id);
        node.receive_transactions().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn second_node_starts_during_a_long_transaction_and_receives_it() {
    let fixture = Fixture::start().await;
    let (_first_node, client) = (fixture.start_node().await, fixture.connect().await);
    client.batch_execute("BEGIN; INSERT INTO items VALUES (1)").await.unwrap();
    let mut node = fixture.start_node().await;
    client.batch_execute("COMMIT").await.unwrap();
    assert_eq!(node.receive_summaries().await, ["items +1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn slot_advances_and_is_dropped_by_close_or_by_another_node() {
    let fixture = Fixture::start().await;
    let abandoned_slot_timeout = Duration::from_secs(3);
    let options = Options { abandoned_slot_timeout, ..Options::new(&fixture.server.get_url()) };
    let node = Node::start(options).await;
    drop(fixture.start_node().await);
    let lsn = fixture.run_sql("SELECT pg_current_wal_lsn()");
    let condition =
        format!("(SELECT bool_and(confirmed_flush_lsn > '{lsn}') FROM pg_replication_slots)");
    fixture.wait_for_sql(&format!("{SLOT_COUNT_SQL} = 1 AND {condition}")).await;
    node.database.close().await;
    fixture.wait_for_sql(&format!("{SLOT_COUNT_SQL} = 0")).await;
}

/// The background writer, which would let the slot advance after 30 s, is paused.
#[tokio::test(flavor = "multi_thread")]
async fn restart_position_follows_a_busy_database() {
    let fixture = Fixture::start().await;
    if fixture.server.get_major_version() < 16 {
        return;
    }
    fixture.run_sql("CREATE ROLE node LOGIN PASSWORD 'secret'");
    fixture.run_sql(&create_grant_sql(&fixture.connect().await, "node").await.unwrap());
    let url = format!("postgres://node:secret@127.0.0.1:{}/postgres", fixture.server.get_port());
    let _node = Node::start(Options::new(&url)).await;
    let sql = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'";
    let background_writer = fixture.pause_idle_process(sql).await;
    let lsn = fixture.run_sql("SELECT pg_logical_emit_message(false, '', repeat('x', 20 << 20))");
    fixture
        .wait_for_sql(&format!("(SELECT restart_lsn >= '{lsn}' FROM pg_replication_slots)"))
        .await;
    kill(background_writer, Signal::SIGCONT).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn slot_is_temporary_when_nothing_limits_its_wal() {
    let server = TestDatabase::start_with_settings(&[("max_slot_wal_keep_size", "-1")]);
    let node = Node::start(Options::new(&server.get_url())).await;
    assert_eq!(server.run_sql("SELECT temporary FROM pg_replication_slots").trim(), "t");
    drop(node);
    let client = muster_postgres::connect(&server.get_url()).await.unwrap();
    wait_for_sql(&client, &format!("{SLOT_COUNT_SQL} = 0")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn crashed_nodes_do_not_exhaust_the_slots() {
    let settings = [("max_slot_wal_keep_size", "1GB"), ("max_replication_slots", "3")];
    let server = TestDatabase::start_with_settings(&settings);
    for _ in 0..6 {
        drop(Node::start(Options::new(&server.get_url())).await);
    }
    assert_ne!(server.run_sql(&format!("SELECT {SLOT_COUNT_SQL}")).trim(), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_transaction_does_not_make_slots_retain_wal_without_limit() {
    let settings =
        [("max_slot_wal_keep_size", "-1"), ("max_wal_size", "32MB"), ("min_wal_size", "32MB")];
    let server = TestDatabase::start_with_settings(&settings);
    server.run_sql(SCHEMA);
    let url = server.get_url();
    deploy(&url, QUERIES, "").await;
    let nodes = [Node::start(Options::new(&url)).await, Node::start(Options::new(&url)).await];
    let client = muster_postgres::connect(&url).await.unwrap();
    client.batch_execute("BEGIN; INSERT INTO items VALUES (1)").await.unwrap();
    // The second round passes the slots that are waiting to be created.
    for _round in 0..2 {
        let lsn = server.run_sql("SELECT pg_current_wal_lsn()");
        let sql = format!(
            "SELECT count(*) FROM pg_replication_slots WHERE restart_lsn <= '{}'",
            lsn.trim()
        );
        let deadline = std::time::Instant::now() + TIMEOUT;
        while server.run_sql(&sql).trim() != "0" {
            assert!(std::time::Instant::now() < deadline, "a slot still retains the WAL");
            server.run_sql("SELECT pg_switch_wal() FROM pg_logical_emit_message(false, '', '')");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        wait_for_sql(&client, &format!("{SLOT_COUNT_SQL} = 2")).await;
    }
    client.batch_execute("COMMIT").await.unwrap();
    for mut node in nodes {
        while !matches!(node.receive_event().await, StreamEvent::Reset(_)) {}
        assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn open_transaction_does_not_keep_a_node_from_replacing_its_temporary_slot() {
    let server = TestDatabase::start_with_settings(&[("max_slot_wal_keep_size", "-1")]);
    server.run_sql(SCHEMA);
    let url = server.get_url();
    deploy(&url, QUERIES, "").await;
    let (mut node, client) = (Node::start(Options::new(&url)).await, connect(&url).await.unwrap());
    client.batch_execute("BEGIN; INSERT INTO items VALUES (1)").await.unwrap();
    for id in [2, 3] {
        wait_for_sql(&client, &format!("{SLOT_COUNT_SQL} = 2")).await;
        server.run_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_replication");
        while !matches!(node.receive_event().await, StreamEvent::Reset(_)) {}
        node.receive_transactions().await;
        server.run_sql(&format!("INSERT INTO items VALUES ({id})"));
        assert_eq!(node.receive_summaries().await, [format!("items +{id}")]);
    }
    client.batch_execute("COMMIT").await.unwrap();
    assert_eq!(node.receive_summaries().await, ["items +1"]);
    wait_for_sql(&client, &format!("{SLOT_COUNT_SQL} = 1")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_node_restarts_during_a_prepared_transaction() {
    let settings = [("max_slot_wal_keep_size", "1GB"), ("max_prepared_transactions", "1")];
    let server = TestDatabase::start_with_settings(&settings);
    server.run_sql(SCHEMA);
    let url = server.get_url();
    deploy(&url, QUERIES, "").await;
    let node = Node::start(Options::new(&url)).await;
    server.run_sql("BEGIN; INSERT INTO items VALUES (1); PREPARE TRANSACTION 'slow'");
    node.database.close().await;
    let mut node = Node::start(Options::new(&url)).await;
    server.run_sql("COMMIT PREPARED 'slow'");
    assert_eq!(node.receive_summaries().await, ["items +1"]);
}
