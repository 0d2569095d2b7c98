//! Ordinary work on the database succeeds beside Muster.

use muster_cluster::{Installation, TestDatabase};
use muster_postgres::*;
use muster_stream::FetchError;

use crate::support::*;
use crate::undone_ddl::{PARTITIONED_SCHEMA, RECORD_SQL};

/// A statement that waits for an open transaction fails.
async fn connect_without_waits(fixture: &Fixture) -> Client {
    let client = fixture.connect().await;
    client.batch_execute("SET lock_timeout = '5s'").await.unwrap();
    client
}

fn run_program(name: &str, arguments: &[&str]) {
    let output =
        Installation::find().unwrap().create_command(name).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_of_different_partitions_does_not_wait() {
    let fixture = Fixture::start_with(PARTITIONED_SCHEMA, QUERIES, "").await;
    let mut node = fixture.start_node().await;
    let first = connect_without_waits(&fixture).await;
    let second = connect_without_waits(&fixture).await;
    for (first_sql, second_sql) in [
        ("TRUNCATE low", "TRUNCATE high"),
        ("TRUNCATE low; CREATE TABLE a ()", "TRUNCATE high; CREATE TABLE b ()"),
    ] {
        first.batch_execute(&format!("BEGIN; {first_sql}")).await.unwrap();
        second.batch_execute(second_sql).await.unwrap();
        first.batch_execute("COMMIT").await.unwrap();
        assert_eq!(node.receive_summaries().await[..2], ["items !", "items !"]);
    }
    for sql in [
        "ALTER TABLE items DETACH PARTITION high CONCURRENTLY",
        "DROP TABLE high",
        "CREATE TABLE high (LIKE items INCLUDING ALL); INSERT INTO high VALUES (11)",
        "ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (10) TO (20)",
        "REINDEX TABLE CONCURRENTLY items",
        "VACUUM FULL low",
    ] {
        first.batch_execute(sql).await.unwrap();
    }
    assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn ddl_in_an_old_snapshot_serializes() {
    let schema = format!("{SCHEMA} CREATE TABLE other (id integer PRIMARY KEY)");
    let fixture = Fixture::start_with(&schema, QUERIES, "").await;
    let node = fixture.start_node().await;
    let client = connect_without_waits(&fixture).await;
    for (level, number) in ["REPEATABLE READ", "SERIALIZABLE"].into_iter().zip(1..) {
        let begin = format!("BEGIN ISOLATION LEVEL {level}");
        client.batch_execute(&format!("{begin}; SELECT FROM other")).await.unwrap();
        fixture.run_sql(&format!(
            "{begin}; ALTER TABLE items ADD first_{number} integer; COMMIT;
             SELECT muster.record_table_states()"
        ));
        let sql = format!("ALTER TABLE items ADD second_{number} integer; COMMIT");
        client.batch_execute(&sql).await.unwrap();
        node.fetch_all("items").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_of_a_partitioned_table_is_restored_anywhere() {
    let fixture = Fixture::start_with(PARTITIONED_SCHEMA, QUERIES, "").await;
    fixture.run_sql(
        "INSERT INTO items VALUES (1), (11); CREATE DATABASE plain; CREATE DATABASE whole",
    );
    let url = fixture.server.get_url();
    let get_url = |name: &str| url.replace("/postgres?", &format!("/{name}?"));
    let path = format!("{}/dump", fixture.run_sql("SHOW data_directory"));
    let dump = |arguments: &[&str]| {
        run_program("pg_dump", &[&["-Fc", "-f", &path, "-d", &url], arguments].concat());
    };
    dump(&[]);
    run_program("pg_restore", &["--jobs=4", "-d", &get_url("whole"), &path]);
    dump(&["-t", "items", "-t", "low", "-t", "high"]);
    run_program("pg_restore", &["-d", &get_url("plain"), &path]);
    fixture.run_sql("DROP TABLE items");
    run_program("pg_restore", &["-d", &url, &path]);
    deploy(&url, QUERIES, "").await;
    for url in [get_url("whole"), url.clone()] {
        let client = connect(&url).await.unwrap();
        client.batch_execute(RECORD_SQL).await.unwrap();
        let mut node = Node::start(Options::new(&url)).await;
        assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), 2);
        node.receive_transactions().await;
        client.batch_execute("DELETE FROM low").await.unwrap();
        assert_eq!(node.receive_summaries().await, ["items -1"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn table_stays_updatable_when_a_publication_omits_a_column() {
    let fixture = Fixture::start().await;
    let node = fixture.start_node().await;
    let mut cases = vec![(
        "CREATE PUBLICATION narrow FOR TABLE items (id, owner)",
        "publication narrow omits",
        "DROP PUBLICATION narrow",
    )];
    if fixture.server.get_major_version() >= 18 {
        cases.extend([
            (
                "ALTER TABLE items ADD twice int GENERATED ALWAYS AS (2 * id)",
                "virtual generated column twice",
                "ALTER TABLE items DROP twice",
            ),
            (
                "CREATE PUBLICATION wide FOR ALL TABLES;
                 ALTER TABLE items ADD twice int GENERATED ALWAYS AS (2 * id) STORED",
                "publication wide omits",
                "DROP PUBLICATION wide; ALTER TABLE items DROP twice",
            ),
        ]);
    }
    for has_event_trigger in [true, false] {
        for (sql, expected, repair) in &cases {
            if has_event_trigger {
                fixture.run_sql(&format!("BEGIN; {sql}; UPDATE items SET owner = 2; COMMIT"));
            } else {
                fixture.run_sql(&format!("DROP EVENT TRIGGER muster_ddl; {sql}"));
                let condition = "(SELECT relreplident = 'd' FROM pg_class WHERE relname = 'items')";
                fixture.wait_for_sql(condition).await;
            }
            fixture.run_sql("UPDATE items SET owner = 3; DELETE FROM items");
            let result = node.fetch_all("items").await;
            assert!(
                matches!(&result, Err(FetchError::Query(text)) if text.contains(expected)),
                "{result:?}"
            );
            fixture.run_sql(repair);
            deploy(&fixture.server.get_url(), QUERIES, MUTATIONS).await;
            node.fetch_all("items").await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn column_list_that_comes_with_the_default_identity_fails_no_update() {
    let fixture = Fixture::start().await;
    fixture.run_sql("DROP EVENT TRIGGER muster_ddl; INSERT INTO items VALUES (1)");
    let mut node = fixture.start_node().await;
    fixture.run_sql(
        "BEGIN; ALTER TABLE items REPLICA IDENTITY DEFAULT;
         CREATE PUBLICATION narrow FOR TABLE items (id, owner); UPDATE items SET owner = 2; COMMIT",
    );
    assert!(node.receive_summaries().await.contains(&"items !".to_owned()));
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_that_waits_for_a_reader_locks_no_table() {
    let server = TestDatabase::start();
    server.run_sql(&format!("{SCHEMA} CREATE TABLE later (id integer PRIMARY KEY)"));
    let queries = format!("{QUERIES}\n-- name: later\n-- access: public\nSELECT id FROM later;");
    let (url, reader) = (server.get_url(), connect(&server.get_url()).await.unwrap());
    reader.batch_execute("BEGIN; SELECT FROM later").await.unwrap();
    let use_tables = async {
        let client = connect(&url).await.unwrap();
        let is_waiting = "EXISTS (SELECT FROM pg_stat_activity
            WHERE wait_event IN ('PgSleep', 'relation') AND backend_type = 'client backend')";
        wait_for_sql(&client, is_waiting).await;
        let sql = "BEGIN; LOCK items, later IN ROW EXCLUSIVE MODE NOWAIT; COMMIT";
        client.batch_execute(sql).await.unwrap();
        reader.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(deploy(&url, &queries, ""), use_tables);

    // A deployment of the same tables needs none of their locks.
    reader.batch_execute("BEGIN; SELECT FROM later, items").await.unwrap();
    deploy(&url, &queries, MUTATIONS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_and_superuser_deploy_in_turn_and_any_owner_creates_partitions() {
    let server = TestDatabase::start();
    server.run_sql(
        "CREATE ROLE app LOGIN REPLICATION PASSWORD 'secret'; CREATE ROLE stranger;
         GRANT CREATE ON DATABASE postgres TO app; GRANT ALL ON SCHEMA public TO app, stranger",
    );
    server.run_sql(&format!(
        "SET ROLE app; {PARTITIONED_SCHEMA};
         SET ROLE stranger; CREATE TABLE events (id integer PRIMARY KEY) PARTITION BY RANGE (id)"
    ));
    let owner_url = format!("postgres://app:secret@127.0.0.1:{}/postgres", server.get_port());
    deploy(&owner_url, QUERIES, "").await;
    let queries = format!("{QUERIES}\n-- name: events\n-- access: public\nSELECT id FROM events;");
    deploy(&server.get_url(), &queries, MUTATIONS).await;
    deploy(&owner_url, &queries, MUTATIONS).await;
    let mut node = Node::start(Options::new(&server.get_url())).await;
    server.run_sql(
        "CREATE TABLE by_superuser PARTITION OF items FOR VALUES FROM (20) TO (30);
         SET ROLE app; CREATE TABLE by_owner PARTITION OF items DEFAULT;
         SET ROLE stranger; CREATE TABLE by_stranger PARTITION OF events DEFAULT",
    );
    for name in ["items", "events"] {
        node.fetch_all(name).await.unwrap();
    }
    node.receive_transactions().await;
    server.run_sql(
        "BEGIN; INSERT INTO items VALUES (21), (31); INSERT INTO events VALUES (1);
         DELETE FROM items; DELETE FROM events; COMMIT",
    );
    let expected = "items +21, items +31, events +1, items -21, items -31, events -1";
    assert_eq!(node.receive_summaries().await, [expected]);
}

#[tokio::test(flavor = "multi_thread")]
async fn subscriber_of_all_tables_keeps_running() {
    let (server, subscriber) = (TestDatabase::start(), TestDatabase::start());
    server.run_sql(&format!("{SCHEMA} CREATE PUBLICATION everything FOR ALL TABLES"));
    let url = server.get_url();
    subscriber.run_sql(&format!(
        "{SCHEMA} CREATE SUBSCRIPTION copy CONNECTION '{url}' PUBLICATION everything"
    ));
    let (catalog, mut client) =
        (compile(&url, QUERIES, MUTATIONS).await, connect(&url).await.unwrap());
    let message = deploy_catalog(&mut client, &catalog).await.unwrap_err().to_string();
    assert!(message.contains("--prepared-publication everything"), "{message}");

    subscriber.run_sql(&create_subscriber_sql(&mut client).await.unwrap());
    assert_eq!(server.run_sql("SELECT to_regnamespace('muster')").trim(), "");
    migrate_with_subscribers(&mut client, &["everything".into()], None).await.unwrap();
    deploy_catalog(&mut client, &catalog).await.unwrap();
    let node = Node::start(Options::new(&url)).await;
    let add = create_mutation(&catalog, "add_item", &[("id", 1), ("quantity", 5)]);
    push_until_decided(&node.database, create_push(1, 1, vec![add.clone(), add])).await;
    // EXPLAIN checks the replica identity.
    server.run_sql(
        "ALTER TABLE items ALTER owner DROP NOT NULL;
         SELECT format('EXPLAIN DELETE FROM muster.%I', tablename) FROM pg_tables
         WHERE schemaname = 'muster' \\gexec
         UPDATE items SET quantity = 7",
    );
    let copy = connect(&subscriber.get_url()).await.unwrap();
    wait_for_sql(&copy, "EXISTS (SELECT FROM items WHERE quantity = 7)").await;

    subscriber.run_sql("ALTER SUBSCRIPTION copy REFRESH PUBLICATION");
    wait_for_sql(&copy, "(SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel)")
        .await;
    let secret = server.run_sql("SELECT encode(secret, 'hex') FROM muster.hash_secret");
    let copied = subscriber.run_sql(
        "SELECT format('TABLE muster.%I', tablename) FROM pg_tables WHERE schemaname = 'muster' \\gexec",
    );
    assert_eq!(secret.trim().len(), 64);
    assert!(copied.contains("add_item") && !copied.contains(secret.trim()), "{copied}");
}

#[tokio::test(flavor = "multi_thread")]
async fn migrations_of_an_orm_succeed_and_the_stream_follows() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    let client = connect_without_waits(&fixture).await;
    let migrations = [
        "ALTER TABLE items ADD created_at timestamptz NOT NULL DEFAULT now(), ADD serial_number serial",
        "CREATE UNIQUE INDEX CONCURRENTLY by_number ON items (serial_number)",
        "ALTER TABLE items ADD CONSTRAINT by_number UNIQUE USING INDEX by_number",
        "CREATE TABLE owners AS SELECT 1 AS id; ALTER TABLE owners ADD PRIMARY KEY (id);
         ALTER TABLE items ADD CONSTRAINT to_owner FOREIGN KEY (owner) REFERENCES owners NOT VALID",
        "ALTER TABLE items VALIDATE CONSTRAINT to_owner",
        "ALTER TABLE items ADD new_body text COLLATE \"C\"; UPDATE items SET new_body = body;
         ALTER TABLE items DROP body; ALTER TABLE items RENAME new_body TO body",
        "ALTER TABLE items DROP CONSTRAINT items_pkey, ALTER id TYPE bigint, ADD PRIMARY KEY (id)",
        "CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE items ADD mood mood DEFAULT 'sad'",
        "DROP TYPE mood CASCADE; DROP TABLE owners CASCADE",
        "CLUSTER items USING items_pkey",
    ];
    for (sql, id) in migrations.into_iter().zip(1..) {
        client.batch_execute(sql).await.unwrap();
        fixture.run_sql(RECORD_SQL);
        node.receive_transactions().await;
        let add = create_mutation(&fixture.catalog, "add_item", &[("id", id), ("quantity", 5)]);
        push_until_decided(&node.database, create_push(1, id as u64, vec![add])).await;
        let expected = format!("write_streams, items +{id}");
        assert_eq!(node.receive_summaries().await, [expected], "{sql}");
        assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), id as usize);
    }
}
