//! One replication slot, relayed between nodes.

use std::sync::Arc;
use std::time::Duration;

use muster_postgres::Options;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

use crate::support::*;

pub const HAS_ONE_ACTIVE_SLOT: &str =
    "(SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical' AND active) = 1";

/// The ids that the node receives, up to a barrier after `stop`.
async fn receive_ids(mut node: Node, stop: CancellationToken) -> Vec<i64> {
    let mut ids = Vec::new();
    loop {
        let is_last = stop.is_cancelled();
        let summaries = node.receive_summaries().await;
        let changes = summaries.iter().flat_map(|summary| summary.split(", "));
        ids.extend(changes.map(|change| change["items +".len()..].parse::<i64>().unwrap()));
        if is_last {
            return ids;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_commit_arrives_once_and_in_order_while_relaying_nodes_die_and_stop() {
    let fixture = Fixture::start().await;
    let mut relays = Vec::new();
    for _ in 0..2 {
        let mut node = fixture.start_node().await;
        node.events.close();
        relays.push(node);
    }
    let nodes = [fixture.start_node().await, fixture.start_node().await];
    let (stop_writer, stop_readers) = (CancellationToken::new(), CancellationToken::new());
    let readers = nodes.map(|node| tokio::spawn(receive_ids(node, stop_readers.clone())));
    let client = fixture.connect().await;
    let write = async {
        let mut last_id = 0;
        for row_count in [1, 1, 3, 1, 1, 1, 1, 500].into_iter().cycle() {
            let sql = "INSERT INTO items (id, body) SELECT n, repeat('x', 99) FROM generate_series($1 + 1, $1 + $2) AS n";
            client.execute(sql, &[&last_id, &row_count]).await.unwrap();
            last_id += row_count;
            if stop_writer.is_cancelled() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        last_id
    };
    let fail = async {
        let wait_for_relay_after = async |slot_name: &str| {
            let other =
                format!("EXISTS (SELECT FROM muster.live_relays WHERE slot_name <> '{slot_name}')");
            fixture.wait_for_sql(&format!("{HAS_ONE_ACTIVE_SLOT} AND {other}")).await;
            fixture.run_sql("SELECT slot_name FROM muster.live_relays")
        };
        let first_slot = wait_for_relay_after("").await;
        drop(relays.remove(0));
        wait_for_relay_after(&first_slot).await;
        relays.remove(0).database.close().await;
        wait_for_relay_after(&first_slot).await;
        stop_writer.cancel();
    };
    let (last_id, ()) = tokio::join!(write, fail);
    stop_readers.cancel();
    for reader in readers {
        assert!(reader.await.unwrap().into_iter().eq(1..=last_id.into()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriber_decodes_tables_described_before_it_joined_and_outlives_a_stopped_relay() {
    let fixture = Fixture::start().await;
    let mut relay = fixture.start_node().await;
    fixture.run_sql("INSERT INTO items VALUES (1)");
    assert_eq!(relay.receive_summaries().await, ["items +1"]);
    let mut node = fixture.start_node().await;
    fixture.wait_for_sql(HAS_ONE_ACTIVE_SLOT).await;
    let _lock = fixture.lock_table_states().await;
    fixture.run_sql("UPDATE items SET id = 2; ALTER TABLE items ADD extra integer");
    assert_eq!(node.receive_summaries().await, ["items 1>2", "items !"]);

    relay.database.close().await;
    fixture.run_sql("DELETE FROM items");
    assert_eq!(node.receive_summaries().await, ["items -2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_commits_the_barriers_of_a_subscriber() {
    /// That of pgoutput's message for two nodes' barriers.
    const MESSAGE_LENGTH: usize = 79;
    let fixture = Fixture::start().await;
    fixture.run_sql("SELECT pg_create_logical_replication_slot('observer', 'pgoutput')");
    let mut relay = fixture.start_node().await;
    relay.events.close();
    fixture.wait_for_sql("EXISTS (SELECT FROM muster.live_relays)").await;
    let mut node = fixture.start_node().await;
    fixture.wait_for_sql(HAS_ONE_ACTIVE_SLOT).await;
    let sql = format!(
        "SELECT count(*) > 0 FROM pg_logical_slot_get_binary_changes('observer', NULL, NULL,
             'proto_version', '1', 'publication_names', 'muster', 'messages', 'true')
         WHERE get_byte(data, 0) = ascii('M') AND length(data) = {MESSAGE_LENGTH}"
    );
    let deadline = std::time::Instant::now() + TIMEOUT;
    for id in 1.. {
        fixture.run_sql(&format!("INSERT INTO items VALUES ({id})"));
        assert_eq!(node.receive_summaries().await, [format!("items +{id}")]);
        if fixture.run_sql(&sql) == "t" {
            break;
        }
        assert!(std::time::Instant::now() < deadline, "no commit had the barriers of two nodes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriber_leaves_a_paused_relay_without_a_gap() {
    let fixture = Fixture::start().await;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let runtime = runtime.unwrap();
    let relay = runtime.spawn(Node::start(Options::new(&fixture.server.get_url())));
    let mut relay = relay.await.unwrap();
    let mut node = fixture.start_node().await;
    fixture.wait_for_sql(HAS_ONE_ACTIVE_SLOT).await;

    // This blocks the relay's only thread, so its sockets stay open and silent.
    let barrier = Arc::new(std::sync::Barrier::new(2));
    let thread_barrier = barrier.clone();
    runtime.spawn(async move { [(); 2].map(|()| thread_barrier.wait()) });
    barrier.wait();
    fixture.run_sql("INSERT INTO items VALUES (1)");
    assert_eq!(node.receive_summaries().await, ["items +1"]);
    barrier.wait();
    assert_eq!(relay.receive_summaries().await, ["items +1"]);
    runtime.shutdown_background();
}

/// The subscriber's engine reads nothing, so what it has released stays behind the relay.
#[tokio::test(flavor = "multi_thread")]
async fn relay_keeps_the_wal_that_a_slow_subscriber_needs() {
    let fixture = Fixture::start().await;
    let mut relay = fixture.start_node().await;
    let mut node = fixture.start_node().await;
    fixture.wait_for_sql(HAS_ONE_ACTIVE_SLOT).await;
    fixture.run_sql(
        "SET synchronous_commit = off;
         DO 'BEGIN FOR id IN 1 .. 400 LOOP INSERT INTO items VALUES (id); COMMIT; END LOOP; END'",
    );
    let lsn = fixture.run_sql("SELECT pg_current_wal_insert_lsn()");
    assert_eq!(relay.receive_summaries().await.len(), 400);
    // Enough heartbeats for the relay to acknowledge all that it is willing to.
    for _ in 0..4 {
        relay.receive_event().await;
    }
    let has_advanced = format!("confirmed_flush_lsn >= '{lsn}' FROM pg_replication_slots");
    assert_eq!(fixture.run_sql(&format!("SELECT {has_advanced}")), "f");
    assert_eq!(node.receive_summaries().await.len(), 400);
    fixture.wait_for_sql(&format!("(SELECT {has_advanced})")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_sends_nothing_without_a_token_from_the_database() {
    let fixture = Fixture::start().await;
    let _relay = fixture.start_node().await;
    fixture.wait_for_sql("EXISTS (SELECT FROM muster.live_relays)").await;
    let client = fixture.connect().await;
    let sql = "SELECT address, certificate, token_hash FROM muster.live_relays";
    let row = client.query_one(sql, &[]).await.unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(row.get::<_, &[u8]>(1).into()).unwrap();
    #[expect(deprecated, reason = "the crate has no other provider")]
    let provider = rustls::crypto::ring::default_provider();
    let builder = rustls::ClientConfig::builder_with_provider(provider.into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = builder.with_root_certificates(roots).with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let is_accepted = async |token: &[u8]| {
        let socket = TcpStream::connect(row.get::<_, &str>(0)).await.unwrap();
        let name = ServerName::try_from("muster-relay-1").unwrap();
        let mut socket = connector.connect(name, socket).await.unwrap();
        socket.write_all(&[token, &[0; 16]].concat()).await.unwrap();
        socket.read_u8().await.is_ok()
    };
    assert!(!is_accepted(&[7; 32]).await);
    assert!(!is_accepted(row.get(2)).await);
    client
        .execute("UPDATE muster.relays SET token_hash = sha256($1)", &[&&[7u8; 32][..]])
        .await
        .unwrap();
    assert!(is_accepted(&[7; 32]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_keeps_its_slot_while_the_relay_has_another_certificate() {
    let fixture = Fixture::start().await;
    let _relay = fixture.start_node().await;
    fixture.wait_for_sql("EXISTS (SELECT FROM muster.live_relays)").await;
    let client = fixture.connect().await;
    let row =
        client.query_one("SELECT slot_name, certificate FROM muster.relays", &[]).await.unwrap();
    let set_certificate = async |certificate: &[u8]| {
        let sql = "UPDATE muster.relays SET certificate = $1 WHERE slot_name = $2";
        client.execute(sql, &[&certificate, &row.get::<_, &str>(0)]).await.unwrap();
    };
    let other = rcgen::generate_simple_self_signed(["muster-relay-1".to_owned()]).unwrap();
    set_certificate(other.cert.der()).await;
    let mut node = fixture.start_node().await;
    for _heartbeat in 0..4 {
        node.receive_event().await;
    }
    assert_eq!(fixture.run_sql(&format!("SELECT {HAS_ONE_ACTIVE_SLOT}")), "f");
    set_certificate(row.get(1)).await;
    fixture.wait_for_sql(HAS_ONE_ACTIVE_SLOT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_on_every_address_offers_the_one_that_the_database_sees() {
    let fixture = Fixture::start().await;
    let relay_address = Some(([0, 0, 0, 0], 0).into());
    let options = Options { relay_address, ..Options::new(&fixture.server.get_url()) };
    let _relay = Node::start(options).await;
    fixture.wait_for_sql("(SELECT address LIKE '127.0.0.1:%' FROM muster.relays)").await;
}

/// A copy of a database has the original's offers, and `pg_replication_slots` lists the whole server.
#[tokio::test(flavor = "multi_thread")]
async fn offer_of_another_databases_slot_is_not_live() {
    let fixture = Fixture::start().await;
    let _relay = fixture.start_node().await;
    fixture.wait_for_sql("EXISTS (SELECT FROM muster.live_relays)").await;
    fixture.run_sql("CREATE DATABASE other");
    let url = fixture.server.get_url();
    let other_url = format!("{}/other", url.rsplit_once('/').unwrap().0);
    let mut client = muster_postgres::connect(&other_url).await.unwrap();
    muster_postgres::migrate(&mut client).await.unwrap();
    let sql =
        "INSERT INTO muster.relays SELECT slot_name, '', '', '', now() FROM pg_replication_slots";
    assert_ne!(client.execute(sql, &[]).await.unwrap(), 0);
    assert!(client.query("SELECT FROM muster.live_relays", &[]).await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_log_has_no_token() {
    let fixture = Fixture::start().await;
    fixture.run_sql("ALTER ROLE CURRENT_USER SET log_statement = 'all'");
    let _nodes = [fixture.start_node().await, fixture.start_node().await];
    fixture.wait_for_sql(HAS_ONE_ACTIVE_SLOT).await;
    let log_path = fixture.run_sql("SHOW data_directory") + ".log";
    let log = std::fs::read_to_string(log_path).unwrap();
    let values = log.split("'\\x").filter_map(|text| text.split_once('\'')).map(|pair| pair.0);
    let values = Vec::from_iter(values.filter(|value| value.len() == 64));
    assert!(!values.is_empty());
    for value in values {
        let sql =
            format!("SELECT count(*) FROM muster.relays WHERE token_hash = sha256('\\x{value}')");
        assert_eq!(fixture.run_sql(&sql), "0");
    }
}
