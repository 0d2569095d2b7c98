//! A primary with two standbys, of which one must have each commit.

use muster_cluster::{ClusterOptions, DatabaseCluster, Failover};
use muster_plan::Catalog;
use muster_postgres::{Database, Options, PushOutcome, PushRequest, connect, uninstall};
use muster_stream::StreamEvent;

use crate::relay::HAS_ONE_ACTIVE_SLOT;
use crate::support::*;

struct ClusterFixture {
    cluster: DatabaseCluster,
    catalog: Catalog,
    primary: usize,
}

impl ClusterFixture {
    async fn start(failover: Failover) -> Self {
        // Not every build of PostgreSQL has the default, LZ4.
        let settings = vec![("wal_compression".to_owned(), "off".to_owned())];
        let options =
            ClusterOptions { standby_count: 2, failover, settings, ..ClusterOptions::default() };
        let cluster = DatabaseCluster::start(options, None).unwrap();
        let primary = cluster.wait_until_healthy(TIMEOUT).unwrap();
        cluster.get_psql(primary).run_sql(SCHEMA).unwrap();
        let catalog = deploy(&cluster.get_url(), QUERIES, MUTATIONS).await;
        Self { cluster, catalog, primary }
    }

    async fn start_node(&self) -> Node {
        Node::start(Options::new(&self.cluster.get_url())).await
    }

    #[track_caller]
    fn run_sql(&self, member: usize, sql: &str) -> String {
        self.cluster.get_psql(member).run_sql(sql).unwrap().trim().to_owned()
    }

    fn wait_for_sql(&self, member: usize, condition: &str) {
        let sql = format!("SELECT {condition}");
        muster_cluster::wait_until(condition, TIMEOUT, || Ok(self.run_sql(member, &sql) == "t"))
            .unwrap();
    }

    fn list_standbys(&self) -> [usize; 2] {
        [1, 2].map(|offset| (self.primary + offset) % 3)
    }

    fn disconnect_standby(&self, member: usize) {
        self.run_sql(member, "ALTER SYSTEM SET primary_conninfo = ''; SELECT pg_reload_conf()");
        self.wait_for_sql(member, "NOT EXISTS (SELECT FROM pg_stat_wal_receiver)");
    }

    /// Returns when each standby has a slot that the primary's active one has passed.
    fn wait_for_failover_slots(&self) {
        let slots =
            "FROM pg_replication_slots AS s WHERE NOT temporary AND confirmed_flush_lsn > '0/0'
            AND (slot_name ~ '^muster_(standby|failover)' OR to_jsonb(s) ->> 'synced' = 'true')";
        for member in self.list_standbys() {
            self.wait_for_sql(member, &format!("EXISTS (SELECT {slots})"));
            let lsn = self.run_sql(member, &format!("SELECT min(confirmed_flush_lsn) {slots}"));
            let condition = format!(
                "max(confirmed_flush_lsn) > '{lsn}' FROM pg_replication_slots WHERE active"
            );
            self.wait_for_sql(self.primary, &condition);
        }
    }

    /// Kills the primary and promotes `member`, whatever it lacks.
    fn replace_primary(&mut self, member: usize) {
        self.cluster.kill(self.primary).unwrap();
        for standby in self.list_standbys() {
            self.run_sql(standby, "ALTER SYSTEM RESET primary_conninfo; SELECT pg_reload_conf()");
        }
        self.cluster.promote(member).unwrap();
        self.primary = member;
    }
}

/// Returns whether the stream continued without a reset.
async fn wait_for_new_epoch(node: &mut Node) -> bool {
    let epoch = node.epoch;
    loop {
        match node.receive_event().await {
            StreamEvent::Transaction(transaction) => assert_eq!(summarize(&transaction), ""),
            event if node.epoch != epoch => return matches!(event, StreamEvent::Resume(_)),
            _ => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_standby_down_stalls_nothing_and_two_stall_the_stream() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let mut node = fixture.start_node().await;
    fixture.cluster.pause(1).unwrap();
    fixture.run_sql(0, "INSERT INTO items VALUES (1)");
    assert_eq!(node.receive_summaries().await, ["items +1"]);

    fixture.cluster.pause(2).unwrap();
    fixture.run_sql(0, "SET synchronous_commit = local; INSERT INTO items VALUES (2)");
    node.wait_for_interruption().await;
    fixture.cluster.resume(1).unwrap();
    assert_eq!(node.receive_summaries().await, ["items +2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriber_releases_only_what_a_standby_has_even_while_its_relay_releases_nothing() {
    let fixture = ClusterFixture::start(Failover::Manual).await;
    // Nobody reads the relaying node's events, so its gate stops after a few dozen transactions.
    let _relay = fixture.start_node().await;
    fixture.wait_for_sql(0, "EXISTS (SELECT FROM muster.live_relays)");
    let mut node = fixture.start_node().await;
    fixture.wait_for_sql(0, HAS_ONE_ACTIVE_SLOT);
    fixture.disconnect_standby(2);
    for first_id in [1, 1001] {
        fixture.disconnect_standby(1);
        let inserts = format!(
            "SET synchronous_commit = local;
             DO 'BEGIN FOR id IN {first_id} .. {first_id} + 99 LOOP INSERT INTO items VALUES (id); COMMIT; END LOOP; END'"
        );
        fixture.run_sql(0, &inserts);
        node.wait_for_interruption().await;
        fixture.run_sql(1, "ALTER SYSTEM RESET primary_conninfo; SELECT pg_reload_conf()");
        assert_eq!(node.receive_summaries().await.len(), 100);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn search_that_waits_for_a_silent_primary_finds_a_standby_that_is_promoted_meanwhile() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    fixture.cluster.pause(0).unwrap();
    let url = format!("{}&dbname=template1", fixture.cluster.get_url());
    let search = tokio::spawn(async move { connect(&url).await });
    // Only the search uses this database, so a second session means that the first found a standby.
    fixture.wait_for_sql(1, "sessions >= 2 FROM pg_stat_database WHERE datname = 'template1'");
    fixture.run_sql(1, "SELECT pg_promote()");
    search.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn pipelined_commit_is_released_only_when_a_standby_has_it() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let options = Options::new(&fixture.cluster.get_url());
    let mut node = Node::start(Options { has_pipelined_commits: true, ..options }).await;
    fixture.cluster.pause(1).unwrap();
    fixture.cluster.pause(2).unwrap();
    let add = create_mutation(&fixture.catalog, "add_item", &[("id", 1), ("quantity", 0)]);
    push_until_decided(&node.database, create_push(1, 1, vec![add])).await;
    node.wait_for_interruption().await;
    fixture.cluster.resume(1).unwrap();
    assert_eq!(node.receive_summaries().await, ["write_streams, items +1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_without_fsync_is_refused_and_one_that_is_down_is_not() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let [standby, _] = fixture.list_standbys();
    fixture.run_sql(standby, "ALTER SYSTEM SET fsync = off; SELECT pg_reload_conf()");
    fixture.wait_for_sql(standby, "current_setting('fsync') = 'off'");
    let error = Database::open(Options::new(&fixture.cluster.get_url())).await.err().unwrap();
    let (message, port) = (error.to_string(), fixture.run_sql(standby, "SHOW port"));
    assert!(message.contains(&format!(":{port}, fsync is off")), "{message}");
    assert!(message.contains("fsync = on") && !error.is_transient(), "{message}");

    fixture.cluster.kill(standby).unwrap();
    fixture.start_node().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cleared_standby_names_release_nothing() {
    let fixture = ClusterFixture::start(Failover::Manual).await;
    let mut node = fixture.start_node().await;
    fixture.run_sql(0, "ALTER SYSTEM SET synchronous_standby_names = ''; SELECT pg_reload_conf()");
    node.wait_for_interruption().await;
    fixture.run_sql(0, "INSERT INTO items VALUES (1)");
    fixture.run_sql(0, "ALTER SYSTEM RESET synchronous_standby_names; SELECT pg_reload_conf()");
    assert_eq!(node.receive_summaries().await, ["items +1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn unreplicated_commit_is_never_released_and_its_snapshot_has_the_old_epoch() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let mut node = fixture.start_node().await;
    fixture.run_sql(0, "SET synchronous_commit = remote_apply; INSERT INTO items VALUES (1)");
    assert_eq!(node.receive_summaries().await, ["items +1"]);
    let lsn = fixture.run_sql(0, "SELECT pg_current_wal_lsn()");
    fixture.wait_for_sql(1, &format!("pg_last_wal_receive_lsn() >= '{lsn}'"));
    fixture.disconnect_standby(2);
    fixture.disconnect_standby(1);
    fixture.run_sql(0, "SET synchronous_commit = local; INSERT INTO items VALUES (2)");
    let lost = node.fetch_all("items").await.unwrap();
    assert_eq!((lost.epoch, lost.slices[0].len()), (node.epoch, 2));
    node.wait_for_interruption().await;

    fixture.replace_primary(1);
    wait_for_new_epoch(&mut node).await;
    fixture.run_sql(1, "INSERT INTO items VALUES (3)");
    assert_eq!(node.receive_summaries().await, ["items +3"]);
    let result = node.fetch_all("items").await.unwrap();
    assert_eq!((result.epoch, result.slices[0].len()), (node.epoch, 2));
    assert_ne!(result.epoch, lost.epoch);
}

#[tokio::test(flavor = "multi_thread")]
async fn promoting_a_standby_that_lacks_released_commits_resets_the_stream() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let mut node = fixture.start_node().await;
    fixture.disconnect_standby(2);
    fixture.run_sql(0, "INSERT INTO items VALUES (1)");
    assert_eq!(node.receive_summaries().await, ["items +1"]);
    fixture.cluster.wipe(1).unwrap();
    fixture.cluster.kill(0).unwrap();
    fixture.run_sql(2, "ALTER SYSTEM RESET primary_conninfo");
    fixture.cluster.promote(2).unwrap();
    fixture.cluster.restart(1).unwrap();
    assert!(!wait_for_new_epoch(&mut node).await);
    assert!(node.fetch_all("items").await.unwrap().slices[0].is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn node_leaves_a_deposed_primary_that_keeps_its_connections() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let mut node = fixture.start_node().await;
    // A standby that received a heartbeat past the new timeline's start could never follow it.
    fixture.disconnect_standby(2);
    let lsn = fixture.run_sql(0, "SELECT pg_current_wal_flush_lsn()");
    fixture.wait_for_sql(1, &format!("pg_last_wal_receive_lsn() >= '{lsn}'"));
    fixture.run_sql(2, "ALTER SYSTEM RESET primary_conninfo");
    fixture.cluster.promote(1).unwrap();
    fixture.wait_for_sql(0, "NOT EXISTS (SELECT FROM pg_stat_replication WHERE sync_priority > 0)");
    fixture.run_sql(0, "SET synchronous_commit = local; INSERT INTO items VALUES (1)");
    node.wait_for_interruption().await;
    wait_for_new_epoch(&mut node).await;

    let add = create_mutation(&fixture.catalog, "add_item", &[("id", 2), ("quantity", 0)]);
    push_until_decided(&node.database, create_push(1, 1, vec![add])).await;
    assert_eq!(node.receive_summaries().await, ["write_streams, items +2"]);
    assert_eq!(fixture.run_sql(1, "SELECT id FROM items"), "2");
}

/// The commit waits for a replay that is paused, so it is durable and streamed but not visible.
#[tokio::test(flavor = "multi_thread")]
async fn commit_that_is_not_visible_yet_reaches_a_node_that_starts_after_it() {
    let fixture = ClusterFixture::start(Failover::Manual).await;
    let mut first_node = fixture.start_node().await;
    let set_replay =
        |function| fixture.list_standbys().map(|member| fixture.run_sql(member, function));
    set_replay("SELECT pg_wal_replay_pause()");
    for member in fixture.list_standbys() {
        fixture.wait_for_sql(member, "pg_get_wal_replay_pause_state() = 'paused'");
    }
    let client = connect(&fixture.cluster.get_url()).await.unwrap();
    let sql = "SET synchronous_commit = remote_apply; INSERT INTO items VALUES (1)";
    let commit = tokio::spawn(async move { client.batch_execute(sql).await });
    while first_node.receive_summaries().await != ["items +1"] {}
    // Enough heartbeats for the first node to acknowledge all that it is willing to.
    for _ in 0..4 {
        first_node.receive_event().await;
    }

    let mut node = Node::open(Options::new(&fixture.cluster.get_url())).await;
    assert!(matches!(node.receive_event().await, StreamEvent::Reset(_)));
    let result = node.fetch_all("items").await.unwrap();
    let transactions = node.receive_transactions().await;
    assert!(result.slices[0].is_empty());
    assert_eq!(summarize(&transactions[0]), "items +1");
    assert!(!result.snapshot.is_visible(transactions[0].xid));

    // Without a slot to copy, the stream starts only once the commit is visible.
    first_node.database.close().await;
    node.database.close().await;
    fixture.wait_for_sql(
        0,
        "NOT EXISTS (SELECT FROM pg_replication_slots WHERE active AND database IS NOT NULL)",
    );
    fixture.run_sql(0, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database IS NOT NULL");
    let mut node = Node::open(Options::new(&fixture.cluster.get_url())).await;
    let waiting = "EXISTS (SELECT FROM pg_replication_slots WHERE slot_name LIKE '%_initial')";
    fixture.wait_for_sql(0, waiting);
    assert!(node.events.is_empty());
    set_replay("SELECT pg_wal_replay_resume()");
    assert!(matches!(node.receive_event().await, StreamEvent::Reset(_)));
    assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), 1);
    commit.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn automatic_failover_keeps_the_stream() {
    let mut fixture = ClusterFixture::start(Failover::Automatic).await;
    let mut node = fixture.start_node().await;
    for sequence in 1..=2 {
        fixture.wait_for_failover_slots();
        fixture.cluster.kill(fixture.primary).unwrap();
        assert!(wait_for_new_epoch(&mut node).await);
        let add =
            create_mutation(&fixture.catalog, "add_item", &[("id", sequence), ("quantity", 0)]);
        let outcome =
            push_until_decided(&node.database, create_push(1, sequence as u64, vec![add]));
        assert_eq!(outcome.await, PushOutcome::Committed(create_cursor(1, sequence as u64)));
        assert_eq!(node.receive_summaries().await, [format!("write_streams, items +{sequence}")]);
        fixture.cluster.restart(fixture.primary).unwrap();
        fixture.primary = fixture.cluster.wait_until_healthy(TIMEOUT).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriber_resumes_after_a_restart_and_never_releases_an_unreplicated_commit() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let options = Options::new(&fixture.cluster.get_url());
    let mut nodes = [Node::start(options.clone()).await, Node::start(options).await];
    fixture.wait_for_sql(0, HAS_ONE_ACTIVE_SLOT);
    fixture.cluster.kill(0).unwrap();
    fixture.cluster.restart(0).unwrap();
    for node in &mut nodes {
        assert!(wait_for_new_epoch(node).await);
    }
    fixture.wait_for_sql(0, HAS_ONE_ACTIVE_SLOT);
    fixture.run_sql(0, "INSERT INTO items VALUES (1)");
    for node in &mut nodes {
        assert_eq!(node.receive_summaries().await, ["items +1"]);
    }

    fixture.disconnect_standby(2);
    fixture.disconnect_standby(1);
    fixture.run_sql(0, "SET synchronous_commit = local; INSERT INTO items VALUES (2)");
    for node in &mut nodes {
        node.wait_for_interruption().await;
    }
    fixture.replace_primary(1);
    for node in &mut nodes {
        wait_for_new_epoch(node).await;
    }
    fixture.wait_for_sql(1, HAS_ONE_ACTIVE_SLOT);
    fixture.run_sql(1, "INSERT INTO items VALUES (3)");
    for node in &mut nodes {
        assert_eq!(node.receive_summaries().await.last().unwrap(), "items +3");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_advances_a_failover_slot_and_resumes_from_it_without_a_gap() {
    let fixture = Fixture::start().await;
    fixture.run_sql("ALTER SYSTEM SET hot_standby_feedback = on; SELECT pg_reload_conf()");
    let lsn = fixture.run_sql(
        "SELECT lsn FROM pg_create_logical_replication_slot('muster_failover', 'pgoutput')",
    );
    let mut node = fixture.start_node().await;
    let slot = "pg_replication_slots WHERE slot_name = 'muster_failover'";
    fixture.wait_for_sql(&format!("(SELECT confirmed_flush_lsn > '{lsn}' FROM {slot})")).await;

    // The lock keeps the node from opening its next session.
    let client = fixture.connect().await;
    client.batch_execute("BEGIN; LOCK muster.database_ids").await.unwrap();
    let own_slot = "pg_replication_slots WHERE slot_name <> 'muster_failover'";
    fixture.run_sql(&format!(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM {own_slot};
         SELECT pg_drop_replication_slot(slot_name) FROM {own_slot};
         INSERT INTO items VALUES (1);"
    ));
    client.batch_execute("COMMIT").await.unwrap();
    assert_eq!(node.receive_summaries().await, ["items +1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn push_waits_for_the_new_primary_while_no_standby_receives_wal() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let mut node = fixture.start_node().await;
    let database = node.database.clone();
    let wait_for_state = |expected: bool| {
        let has_state = || Ok(database.is_failing_over() == expected);
        muster_cluster::wait_until("the failover's state", TIMEOUT, has_state).unwrap();
    };
    fixture.cluster.kill(0).unwrap();
    wait_for_state(true);
    let add = create_mutation(&fixture.catalog, "add_item", &[("id", 1), ("quantity", 0)]);
    let outcome =
        database.push(PushRequest { epoch: Some(node.epoch), ..create_push(1, 1, vec![add]) });

    let read_lsn = |member: &usize| {
        fixture.run_sql(*member, "SELECT pg_last_wal_receive_lsn() - '0/0'").parse::<u64>().unwrap()
    };
    fixture.replace_primary(fixture.list_standbys().into_iter().max_by_key(read_lsn).unwrap());
    wait_for_new_epoch(&mut node).await;
    assert_eq!(outcome.await, PushOutcome::OtherEpoch(node.epoch));
    wait_for_state(false);
}

#[tokio::test(flavor = "multi_thread")]
async fn uninstall_drops_the_slots_of_each_standby_and_names_one_that_is_down() {
    let mut fixture = ClusterFixture::start(Failover::Manual).await;
    let [standby, stopped] = fixture.list_standbys();
    // Unlike a logical slot, a physical one can be created on a standby of every version, and at once.
    fixture.run_sql(
        standby,
        "SELECT pg_create_physical_replication_slot('muster_standby_' || oid)
         FROM pg_database WHERE datname = current_database()",
    );
    let port = fixture.run_sql(stopped, "SHOW port");
    fixture.cluster.kill(stopped).unwrap();
    let message = uninstall(&fixture.cluster.get_url()).await.unwrap_err().to_string();
    assert!(message.contains(&port) && message.contains("run this command again"), "{message}");
    let sql = "SELECT count(*) FROM pg_replication_slots WHERE slot_name ~ '^muster_standby'";
    assert_eq!(fixture.run_sql(standby, sql), "0");
    assert_eq!(fixture.run_sql(fixture.primary, "SELECT to_regnamespace('muster')"), "");
}
