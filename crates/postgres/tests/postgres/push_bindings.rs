//! A deployed mutation keeps the meaning of its names, or waits.

use muster_postgres::{Options, PushOutcome, create_grant_sql, deploy_catalog};

use crate::support::*;

const TABLES_SQL: &str = "
    CREATE SCHEMA early; ALTER DATABASE postgres SET search_path = early, public;
    GRANT USAGE ON SCHEMA early TO PUBLIC;
    CREATE TABLE links (number integer PRIMARY KEY, label varchar);
    INSERT INTO items (id) VALUES (1), (2); INSERT INTO links VALUES (1, 'a');
    CREATE FUNCTION get_step(bigint) RETURNS integer LANGUAGE sql IMMUTABLE RETURN 1;
    CREATE FUNCTION get_increment(bigint) RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT public.get_step(0)';
    CREATE PROCEDURE check_id(bigint) LANGUAGE sql AS 'SELECT';";

const MUTATIONS: &str = "
-- name: count_linked
-- access: public
UPDATE items SET quantity = quantity + get_increment(1)
WHERE id <= :id AND EXISTS (SELECT * FROM links WHERE number = id AND upper(label) || label <> '');
CALL check_id(1);";

const QUANTITIES_SQL: &str = "SELECT string_agg(quantity::text, ' ' ORDER BY id) FROM public.items";

/// The node has one connection, and a role that can create nothing.
async fn start_application() -> (Fixture, Node) {
    let schema = format!("{SCHEMA}{TABLES_SQL}");
    let fixture = Fixture::start_with(&schema, QUERIES, MUTATIONS).await;
    let grants = create_grant_sql(&fixture.connect().await, "node").await.unwrap();
    fixture.run_sql(&format!(
        "CREATE ROLE node LOGIN PASSWORD 'node'; {grants} GRANT SELECT ON links TO node;
         ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO node"
    ));
    let url = format!("postgresql://node:node@127.0.0.1:{}/postgres", fixture.server.get_port());
    let mut node = Node::start(Options { push_connection_count: 1, ..Options::new(&url) }).await;
    node.events.close();
    (fixture, node)
}

/// The code with which the write waits, or `committed`.
async fn push(fixture: &Fixture, node: &Node, sequence: u64) -> String {
    let call = create_mutation(&fixture.catalog, "count_linked", &[("id", 2)]);
    match node.database.push(create_push(1, sequence, vec![call])).await {
        PushOutcome::Waiting { wait, .. } => wait.code,
        PushOutcome::Committed(_) => "committed".to_owned(),
        outcome => panic!("{outcome:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_waits_while_a_name_resolves_to_another_object() {
    let (fixture, node) = start_application().await;
    assert_eq!(push(&fixture, &node, 1).await, "committed");
    let cases = [
        ("ALTER TABLE links ADD id integer DEFAULT 1", "42703", "ALTER TABLE links DROP id"),
        (
            "ALTER TABLE items ADD number integer; ALTER TABLE links RENAME number TO other",
            "42703",
            "ALTER TABLE links RENAME other TO number",
        ),
        ("CREATE TABLE early.links (LIKE public.links)", "42P01", "DROP TABLE early.links"),
        ("CREATE TABLE early.items (LIKE public.items)", "42P01", "DROP TABLE early.items"),
        (
            "CREATE FUNCTION early.get_increment(bigint) RETURNS integer RETURN 9",
            "42883",
            "DROP FUNCTION early.get_increment",
        ),
        (
            "CREATE FUNCTION public.get_increment(integer) RETURNS integer RETURN 9",
            "42883",
            "DROP FUNCTION get_increment(integer)",
        ),
        (
            "CREATE FUNCTION upper(varchar) RETURNS text RETURN NULL",
            "42883",
            "DROP FUNCTION upper(varchar)",
        ),
        (
            "CREATE FUNCTION glue(text, varchar) RETURNS text RETURN '';
             CREATE OPERATOR || (LEFTARG = text, RIGHTARG = varchar, FUNCTION = glue)",
            "42883",
            "DROP FUNCTION glue CASCADE",
        ),
        (
            "CREATE PROCEDURE check_id(integer) LANGUAGE sql AS ''",
            "42883",
            "DROP PROCEDURE check_id(integer)",
        ),
    ];
    for ((change_sql, code, repair_sql), sequence) in cases.into_iter().zip(2..) {
        fixture.run_sql(change_sql);
        assert_eq!(push(&fixture, &node, sequence).await, code, "{change_sql}");
        fixture.run_sql(repair_sql);
        assert_eq!(push(&fixture, &node, sequence).await, "committed", "{repair_sql}");
        assert_eq!(fixture.run_sql(QUANTITIES_SQL), format!("{sequence} 0"), "{change_sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_continues_after_a_change_that_keeps_its_meaning() {
    let (fixture, node) = start_application().await;
    let changes = [
        "ALTER TABLE links ADD quantity integer; ALTER TABLE items ADD label text",
        "CREATE FUNCTION public.get_increment(uuid) RETURNS integer RETURN 9;
         CREATE PROCEDURE public.check_id(integer, integer) LANGUAGE sql AS ''",
        "DROP FUNCTION get_increment(bigint);
         CREATE FUNCTION public.get_increment(bigint, step integer DEFAULT 1) RETURNS integer RETURN step",
        "CREATE TABLE public.copy AS TABLE links; DROP TABLE links; ALTER TABLE copy RENAME TO links",
        "CREATE EXTENSION citext; ALTER TABLE links ALTER label TYPE citext, ALTER number TYPE numeric",
    ];
    for (change_sql, sequence) in changes.into_iter().zip(1..) {
        fixture.run_sql(change_sql);
        assert_eq!(push(&fixture, &node, sequence).await, "committed", "{change_sql}");
        assert_eq!(fixture.run_sql(QUANTITIES_SQL), format!("{sequence} 0"), "{change_sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_does_not_keep_the_result_of_a_redefined_function() {
    let (fixture, node) = start_application().await;
    assert_eq!(push(&fixture, &node, 1).await, "committed");
    fixture.run_sql("CREATE OR REPLACE FUNCTION public.get_step(bigint) RETURNS integer LANGUAGE sql IMMUTABLE RETURN 10");
    assert_eq!(push(&fixture, &node, 2).await, "committed");
    assert_eq!(fixture.run_sql(QUANTITIES_SQL), "11 0");
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_cannot_give_a_definition_another_meaning() {
    let (fixture, node) = start_application().await;
    fixture.run_sql("ALTER TABLE links ADD id integer DEFAULT 1");
    let catalog = compile(&fixture.server.get_url(), QUERIES, MUTATIONS).await;
    let error = deploy_catalog(&mut fixture.connect().await, &catalog).await.unwrap_err();
    assert!(error.to_string().contains("mutation count_linked is deployed already"), "{error}");
    deploy(
        &fixture.server.get_url(),
        QUERIES,
        &MUTATIONS.replace("number = id", "number = items.id"),
    )
    .await;
    assert_eq!(push(&fixture, &node, 1).await, "42703");
}

/// The compiler refuses this form, which an earlier version has deployed.
#[tokio::test(flavor = "multi_thread")]
async fn deployed_wildcard_insert_waits_while_its_columns_have_other_positions() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE drafts (id integer PRIMARY KEY, a integer, b integer);
         CREATE TABLE copies (LIKE drafts INCLUDING ALL); INSERT INTO drafts VALUES (1, 2, 3), (2, 2, 3)"
    );
    let mutations = "-- name: copy\n-- access: public\nINSERT INTO copies SELECT id, a, b FROM drafts WHERE id = :id;";
    let mut fixture = Fixture::start_with(&schema, QUERIES, "").await;
    fixture.catalog = compile(&fixture.server.get_url(), QUERIES, mutations).await;
    std::sync::Arc::make_mut(&mut fixture.catalog.mutations[0]).statements[0].sql =
        "insert into copies select * from drafts where id = $1".to_owned();
    deploy_catalog(&mut fixture.connect().await, &fixture.catalog).await.unwrap();
    let node = fixture.start_node().await;
    let push = |id| {
        node.database.push(create_push(
            1,
            id,
            vec![create_mutation(&fixture.catalog, "copy", &[("id", id as i64)])],
        ))
    };
    assert_eq!(push(1).await, PushOutcome::Committed(create_cursor(1, 1)));
    fixture.run_sql("ALTER TABLE drafts DROP a, ADD a integer DEFAULT 2");
    assert!(matches!(push(2).await, PushOutcome::Waiting { wait, .. } if wait.code == "42703"));
}
