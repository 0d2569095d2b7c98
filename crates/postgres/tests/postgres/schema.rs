//! Migrations, deployments, privileges, settings and removal.

use std::time::Instant;

use futures_util::future::join_all;
use muster_cluster::TestDatabase;
use muster_postgres::*;
use muster_stream::{Change, FetchError, StreamEvent};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_migrations_succeed_and_a_newer_schema_is_refused() {
    let server = TestDatabase::start();
    let url = server.get_url();
    let run_migration = async || migrate(&mut connect(&url).await.unwrap()).await;
    for result in join_all((0..8).map(|_| run_migration())).await {
        result.unwrap();
    }
    server.run_sql("INSERT INTO muster.migrations VALUES (1000)");
    assert!(matches!(run_migration().await, Err(Error::SchemaTooNew { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn running_node_loads_a_new_catalog_and_old_mutations_keep_working() {
    let fixture = Fixture::start().await;
    let (node, url) = (fixture.start_node().await, fixture.server.get_url());
    let mutations = "-- name: add_item\n-- access: public\nINSERT INTO items (id, quantity) VALUES (:id, 2 * :quantity);";
    let newer = deploy(&url, QUERIES, mutations).await;
    let mut catalogs = node.database.watch_catalogs();
    let change = catalogs.wait_for(|catalogs| catalogs.len() == 2);
    assert_eq!(*tokio::time::timeout(TIMEOUT, change).await.unwrap().unwrap()[1], newer);

    let mutations = [(&fixture.catalog, 1), (&newer, 2)]
        .map(|(catalog, id)| create_mutation(catalog, "add_item", &[("id", id), ("quantity", 5)]));
    push_until_decided(&node.database, create_push(1, 1, mutations.into())).await;
    assert_eq!(fixture.run_sql("SELECT array_agg(quantity ORDER BY id) FROM items"), "{5,10}");

    deploy(&url, QUERIES, MUTATIONS).await;
    let catalogs = load_catalogs(&fixture.connect().await).await.unwrap();
    assert_eq!(Vec::from_iter(catalogs.iter().map(|c| c.id)), [newer.id, fixture.catalog.id]);
}

#[tokio::test(flavor = "multi_thread")]
async fn printed_script_deploys_the_catalog() {
    let server = TestDatabase::start();
    server.run_sql(SCHEMA);
    let catalog = compile(&server.get_url(), QUERIES, MUTATIONS).await;
    let client = connect(&server.get_url()).await.unwrap();
    let script = create_deployment_sql(&client, &catalog, &Default::default(), &[]).await.unwrap();
    assert_eq!(server.run_sql("SELECT to_regnamespace('muster')").trim(), "");
    server.run_sql(&script);
    assert_eq!(*load_catalogs(&client).await.unwrap()[0], catalog);
    let mut node = Node::start(Options::new(&server.get_url())).await;
    let add = create_mutation(&catalog, "add_item", &[("id", 1), ("quantity", 5)]);
    push_until_decided(&node.database, create_push(1, 1, vec![add])).await;
    assert_eq!(node.receive_summaries().await, ["write_streams, items +1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_refuses_a_table_that_the_stream_cannot_cover() {
    let server = TestDatabase::start();
    server.run_sql(SCHEMA);
    let catalog = compile(&server.get_url(), QUERIES, MUTATIONS).await;
    let mut client = connect(&server.get_url()).await.unwrap();
    for (sql, expected) in [
        ("ALTER TABLE items SET UNLOGGED", "logged"),
        ("CREATE TABLE child () INHERITS (items)", "inheritance"),
        ("CREATE PUBLICATION narrow FOR TABLE items (id, owner)", "publication narrow omits"),
        ("ALTER TABLE items RENAME TO other", "does not exist"),
    ] {
        server.run_sql(&format!("DROP TABLE IF EXISTS items CASCADE; {SCHEMA} {sql}"));
        let message = deploy_catalog(&mut client, &catalog).await.unwrap_err().to_string();
        assert!(message.contains("public.items") && message.contains(expected), "{message}");
    }
    assert!(load_catalogs(&client).await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn generated_column_that_no_query_reads_leaves_the_table_writable() {
    let schema =
        format!("{SCHEMA} ALTER TABLE items ADD twice int GENERATED ALWAYS AS (2 * id) STORED");
    let fixture = Fixture::start_with(&schema, QUERIES, "").await;
    let mut node = fixture.start_node().await;
    fixture.run_sql("BEGIN; INSERT INTO items VALUES (1); UPDATE items SET id = 2; COMMIT");
    assert_eq!(node.receive_summaries().await, ["items +1, items 1>2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_never_makes_a_table_of_another_publication_read_only() {
    let server = TestDatabase::start();
    server.run_sql(&format!(
        "{SCHEMA} ALTER TABLE items ADD twice int GENERATED ALWAYS AS (2 * id) STORED"
    ));
    let catalog = compile(&server.get_url(), QUERIES, "").await;
    server.run_sql("CREATE PUBLICATION other FOR TABLES IN SCHEMA public");
    let result = deploy_catalog(&mut connect(&server.get_url()).await.unwrap(), &catalog).await;
    // From 18 on, a full replica identity includes the generated columns, which `other` omits.
    assert_eq!(result.is_err(), server.get_major_version() >= 18, "{result:?}");
    server.run_sql("UPDATE items SET quantity = 1");
}

#[tokio::test(flavor = "multi_thread")]
async fn unsafe_setting_is_refused_with_its_fix() {
    for (setting, fix) in [
        (("wal_level", "replica"), "wal_level = logical"),
        (("track_commit_timestamp", "off"), "track_commit_timestamp = on"),
        (("fsync", "off"), "fsync = on"),
        (("max_replication_slots", "1"), "max_replication_slots = 20"),
        (("max_wal_senders", "0"), "max_wal_senders = 20"),
        (("default_transaction_read_only", "on"), "default_transaction_read_only = off"),
        (("synchronous_standby_names", "*"), "list the standbys"),
    ] {
        let server = TestDatabase::start_with_settings(&[setting]);
        let error = Database::open(Options::new(&server.get_url())).await.err().unwrap();
        assert!(
            matches!(error, Error::Setting { .. }) && error.to_string().contains(fix),
            "{error}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn defaults_of_the_database_do_not_change_a_fetch() {
    let schema = "CREATE TABLE items (id integer PRIMARY KEY, body varchar(9) COLLATE \"C\")";
    let queries = "-- name: items\n-- access: public\nSELECT id FROM items WHERE length(body) = 1";
    let fixture = Fixture::start_with(schema, queries, "").await;
    fixture.run_sql(
        "INSERT INTO items VALUES (1, 'a');
        CREATE SCHEMA other; ALTER DATABASE postgres SET search_path = other, public;
        CREATE FUNCTION other.length(varchar) RETURNS integer LANGUAGE sql RETURN 0",
    );
    let client = fixture.connect().await;
    if fixture.run_sql("SHOW server_version_num").parse::<u32>().unwrap() >= 170_000 {
        fixture.run_sql("ALTER DATABASE postgres SET transaction_timeout = '5s'");
    }
    // The creation of the node's slot waits for this transaction for longer than that.
    client.batch_execute("BEGIN; INSERT INTO items VALUES (2, 'bb')").await.unwrap();
    let mut node = Node::open(Options::new(&fixture.server.get_url())).await;
    let condition = "EXISTS (SELECT FROM pg_stat_activity
        WHERE backend_type = 'walsender' AND backend_start < clock_timestamp() - interval '7s')";
    fixture.wait_for_sql(condition).await;
    client.batch_execute("COMMIT").await.unwrap();
    node.receive_event().await;
    // The overload can be recorded after the node has loaded its plans. Like the engine, this then binds the plan again.
    let deadline = Instant::now() + TIMEOUT;
    let result = loop {
        match node.fetch_all("items").await {
            Err(FetchError::Outdated) => {
                assert!(Instant::now() < deadline)
            }
            result => break result,
        }
    };
    assert_eq!(result.unwrap().slices[0].len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_works_with_only_the_printed_privileges() {
    let fixture = Fixture::start().await;
    fixture.run_sql("CREATE ROLE \"a node\" LOGIN PASSWORD 'secret'; CREATE TABLE secrets ()");
    let url =
        format!("postgres://a%20node:secret@127.0.0.1:{}/postgres", fixture.server.get_port());
    let error = Database::open(Options::new(&url)).await.err().unwrap().to_string();
    assert!(error.contains("ALTER ROLE \"a node\" REPLICATION"), "{error}");

    fixture.run_sql(&create_grant_sql(&fixture.connect().await, "a node").await.unwrap());
    let mut node = Node::start(Options::new(&url)).await;
    let add = create_mutation(&fixture.catalog, "add_item", &[("id", 1), ("quantity", 5)]);
    push_until_decided(&node.database, create_push(1, 1, vec![add.clone(), add])).await;
    assert_eq!(node.receive_summaries().await, ["write_streams, items +1, rejections"]);
    assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), 1);
    let client = node.database.connect().await.unwrap();
    assert!(client.batch_execute("SELECT FROM secrets").await.is_err());
    assert!(client.batch_execute("DELETE FROM items").await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_who_is_not_a_superuser_can_deploy() {
    let server = TestDatabase::start();
    server.run_sql(
        "CREATE ROLE app LOGIN REPLICATION PASSWORD 'secret'; CREATE DATABASE app OWNER app",
    );
    let url = format!("postgres://app:secret@127.0.0.1:{}/app", server.get_port());
    let client = connect(&url).await.unwrap();
    client.batch_execute(SCHEMA).await.unwrap();
    deploy(&url, QUERIES, MUTATIONS).await;
    let mut node = Node::start(Options::new(&url)).await;
    client.batch_execute("INSERT INTO items VALUES (1)").await.unwrap();
    assert_eq!(node.receive_summaries().await, ["items +1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_that_is_restored_into_the_running_server_begins_a_new_epoch() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    let (epoch, url) = (node.epoch, fixture.server.get_url());
    let mut pg_dump = muster_cluster::Installation::find().unwrap().create_command("pg_dump");
    let dump = String::from_utf8(pg_dump.args(["--clean", &url]).output().unwrap().stdout).unwrap();
    fixture.run_sql("INSERT INTO items VALUES (1)");
    fixture.run_sql(&format!("BEGIN;\n{dump}\nCOMMIT"));
    let wait_for_new_epoch = async {
        while node.epoch == epoch {
            node.receive_event().await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_new_epoch).await.unwrap();
    assert!(node.fetch_all("items").await.unwrap().slices[0].is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_and_pushes_wait_while_a_dump_is_being_loaded() {
    let fixture = Fixture::start().await;
    let (mut node, url) = (fixture.start_node().await, fixture.server.get_url());
    let take = create_mutation(&fixture.catalog, "take", &[("id", 1), ("amount", 1)]);
    fixture.run_sql("INSERT INTO items VALUES (1, 1, 5)");
    push_until_decided(&node.database, create_push(1, 1, vec![take.clone()])).await;
    node.receive_transactions().await;
    let old_session = fixture.connect().await;
    old_session.batch_execute("SELECT muster.get_epoch()").await.unwrap();
    let [tables, rows, constraints] = ["pre-data", "data", "post-data"].map(|section| {
        let mut pg_dump = muster_cluster::Installation::find().unwrap().create_command("pg_dump");
        String::from_utf8(pg_dump.args(["--section", section, &url]).output().unwrap().stdout)
            .unwrap()
    });
    let drop_sql = "DROP SCHEMA muster CASCADE; DROP PUBLICATION muster; DROP TABLE items";
    fixture.run_sql(&format!("BEGIN;\n{drop_sql};\n{tables}\nCOMMIT"));
    let request = create_push(2, 1, vec![take]);
    let outcome = node.database.push(request.clone()).await;
    assert!(matches!(outcome, PushOutcome::Retry(_)), "{outcome:?}");
    // The event triggers went with the schema, so a heartbeat that is still in flight reports the dropped table.
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match node.receive_event().await {
            StreamEvent::Interrupted => break,
            StreamEvent::Transaction(transaction)
                if transaction
                    .changes
                    .iter()
                    .all(|change| matches!(change, Change::Invalidate(_))) => {}
            event => panic!("expected an interruption, found {event:?}"),
        }
        assert!(Instant::now() < deadline, "the stream was not interrupted");
    }
    fixture.run_sql(&rows);
    let facts = old_session.query_one("SELECT muster.get_table_facts('public', 'items', '')", &[]);
    assert_eq!(facts.await.unwrap().get::<_, &str>(0), "unrecorded");
    let error =
        fixture.connect().await.batch_execute("SELECT muster.get_epoch()").await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("a dump is still being loaded"));
    fixture.run_sql(&constraints);
    push_until_decided(&node.database, request).await;
    assert_eq!(fixture.run_sql("SELECT quantity FROM items"), "3");
}

#[tokio::test(flavor = "multi_thread")]
async fn uninstall_leaves_nothing_behind() {
    let fixture = Fixture::start().await;
    let (node, url) = (fixture.start_node().await, fixture.server.get_url());
    assert!(uninstall(&url).await.unwrap_err().to_string().contains("stop every node"));
    drop(node);
    fixture.wait_for_sql("NOT EXISTS (SELECT FROM pg_replication_slots WHERE active)").await;
    for (kind, name, definition) in [
        ("VIEW", "public.rejected_writes", "AS TABLE muster.rejections"),
        ("TABLE", "muster.invoices", "(id serial)"),
        ("FUNCTION", "muster.add_tax()", "RETURNS int RETURN 1"),
    ] {
        fixture.run_sql(&format!("CREATE {kind} {name} {definition}"));
        let message = uninstall(&url).await.unwrap_err().to_string();
        assert!(message.contains(name), "{message}");
        fixture.run_sql(&format!("DROP {kind} {name}"));
    }
    uninstall(&url).await.unwrap();
    let sql = "SELECT concat((SELECT count(*) FROM pg_replication_slots),
        (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_event_trigger),
        to_regnamespace('muster'), (SELECT relreplident FROM pg_class WHERE relname = 'items'))";
    assert_eq!(fixture.run_sql(sql), "000d");
    uninstall(&url).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn uninstall_needs_the_replication_attribute_only_for_a_remaining_slot() {
    let fixture = Fixture::start().await;
    fixture.run_sql("CREATE ROLE app LOGIN REPLICATION PASSWORD 'secret'");
    fixture.run_sql("CREATE DATABASE app OWNER app");
    let url = format!("postgres://app:secret@127.0.0.1:{}/app", fixture.server.get_port());
    let client = connect(&url).await.unwrap();
    client.batch_execute(SCHEMA).await.unwrap();
    deploy(&url, QUERIES, MUTATIONS).await;
    drop(Node::start(Options::new(&url)).await);
    fixture.wait_for_sql("NOT EXISTS (SELECT FROM pg_replication_slots WHERE active)").await;
    fixture.run_sql("ALTER ROLE app NOREPLICATION");
    let message = uninstall(&url).await.unwrap_err().to_string();
    let (_, sql) = message.split_once("as the nodes' role: ").expect(&message);
    fixture.run_sql(sql);
    uninstall(&url).await.unwrap();
    let row = client.query_one("SELECT to_regnamespace('muster') IS NULL", &[]).await.unwrap();
    assert!(row.get::<_, bool>(0));
}
