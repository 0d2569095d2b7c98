//! Which plans a change of the schema outdates, and what replaces them.

use std::sync::Arc;

use muster_plan::{Catalog, QueryPlan, Value};
use muster_stream::{FetchError, FetchRequest, SliceRequest};

use crate::support::*;
use crate::undone_ddl::RECORD_SQL;

const SCHEMA: &str = r#"
    CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN moods AS mood[];
    CREATE TABLE owners (id integer PRIMARY KEY);
    CREATE TABLE items (id integer PRIMARY KEY, owner integer NOT NULL REFERENCES owners, mood mood,
        history moods, small smallint, counts integer[], reading real, body text COLLATE "C");"#;

const QUERIES: [(&str, &str); 15] = [
    (
        "plain",
        "SELECT id, mood, history, small, counts, body FROM items WHERE mood = 'sad' AND body = 'a'",
    ),
    ("sorted", "SELECT id, mood FROM plain ORDER BY mood, id"),
    ("by_mood", "SELECT id, mood FROM items ORDER BY mood DESC, id LIMIT 3"),
    ("by_history", "SELECT id, history FROM items ORDER BY history, id"),
    ("moods", "SELECT mood, count(*) FROM items GROUP BY mood ORDER BY mood"),
    ("above", "SELECT id FROM items WHERE mood > 'sad'"),
    ("chosen", "SELECT id FROM items WHERE mood IN (:first, :second)"),
    ("best", "SELECT id, greatest(mood, 'sad') AS best FROM items"),
    (
        "sums",
        "SELECT id, small + 1 AS next, CASE WHEN id = 1 THEN small ELSE small END AS own FROM items",
    ),
    ("counted", "SELECT id FROM items WHERE counts @> :counts"),
    ("readings", "SELECT id, reading * reading AS square FROM items WHERE reading > :reading"),
    ("joined", "SELECT i.id, o.id AS owner FROM items i JOIN owners o ON o.id = i.owner"),
    ("by_body", "SELECT id, body FROM items ORDER BY body, id"),
    ("bodies", "SELECT id, body FROM items"),
    ("shouted", "SELECT id, upper(body) AS upper FROM bodies"),
];

fn create_queries_sql() -> String {
    QUERIES
        .map(|(name, sql)| format!("-- name: {name}\n-- access: public\n-- keys: all\n{sql};\n"))
        .concat()
}

/// A node that has seen the schema as it is now.
async fn start_node(fixture: &Fixture) -> Node {
    fixture.run_sql(RECORD_SQL);
    fixture.start_node().await
}

async fn fetch_root(node: &Node, plan: &Arc<QueryPlan>) -> Result<(), FetchError> {
    let parameters = vec![Value::Null; plan.parameters.len()].into();
    let request = FetchRequest {
        id: 0,
        plan: plan.clone(),
        source: 0,
        lookup_columns: Vec::new(),
        order: Vec::new(),
        row_limit: None,
        limits: Default::default(),
        slices: vec![SliceRequest { parameters, lookup_values: Vec::new() }],
    };
    node.fetch_rows(request).await.map(drop)
}

/// What evaluation depends on, but not the declared types of integer results, which stay.
fn describe(plan: &QueryPlan) -> String {
    let links = plan.sources.iter().map(|source| &source.link);
    let order = plan.order.iter().filter(|key| !key.value_type.is_integer());
    let expressions = plan.iter_expressions();
    format!(
        "{:?}",
        (
            &plan.parameters,
            Vec::from_iter(links),
            Vec::from_iter(order),
            &plan.output,
            Vec::from_iter(expressions)
        )
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn harmless_change_replaces_the_plans_that_it_affects_by_those_of_the_compiler() {
    let fixture = Fixture::start_with(SCHEMA, &create_queries_sql(), "").await;
    let url = fixture.server.get_url();
    let ordered = "plain sorted by_mood by_history moods above chosen best";
    let mut deployed = fixture.catalog.clone();
    for (sql, expected) in [
        ("ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad'", ordered),
        ("ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'", ordered),
        ("ALTER TABLE items ALTER small TYPE bigint", "sums"),
        ("ALTER TABLE items ALTER counts TYPE bigint[]", "counted"),
        ("ALTER TABLE items ALTER reading TYPE double precision", "readings"),
        ("ALTER TABLE items DROP CONSTRAINT items_owner_fkey", "joined"),
        ("ALTER TABLE items ADD other integer, ALTER body TYPE varchar(9) COLLATE \"C\"", ""),
    ] {
        fixture.run_sql(sql);
        let node = start_node(&fixture).await;
        let adaptations = node.database.get_adaptations();
        let adapted: &Catalog =
            adaptations.get_catalog(deployed.id).map_or(&deployed, |catalog| catalog);
        let compiled = compile(&url, &create_queries_sql(), "").await;
        let mut names = Vec::new();
        for (old, new) in deployed.queries.iter().zip(&adapted.queries) {
            if old.id != new.id {
                names.push(&*old.name);
                // The compiler no longer needs a cast where the adapted plan has one without effect.
                if &*old.name != "sums" {
                    assert_eq!(
                        describe(new),
                        describe(compiled.find_query(&old.name).unwrap()),
                        "{sql}"
                    );
                }
            }
            if old.parent.is_none() {
                fetch_root(&node, new).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
                let is_refused = fetch_root(&node, old).await.is_err();
                assert_eq!(is_refused, old.id != new.id, "{sql}: {}", old.name);
            }
        }
        let mut expected = Vec::from_iter(expected.split_whitespace());
        names.sort_unstable();
        expected.sort_unstable();
        assert_eq!(names, expected, "{sql}");
        node.database.close().await;
        deployed = deploy(&url, &create_queries_sql(), "").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn join_no_longer_promises_a_partner_when_its_column_can_be_null() {
    let fixture = Fixture::start_with(SCHEMA, &create_queries_sql(), "").await;
    fixture.run_sql("ALTER TABLE items ALTER owner DROP NOT NULL");
    let adaptations = start_node(&fixture).await.database.get_adaptations();
    let plan = adaptations.get_catalog(fixture.catalog.id).unwrap().find_query("joined").unwrap();
    assert!(!plan.sources[1].link.as_ref().unwrap().has_foreign_key);
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_collation_fails_the_queries_that_depend_on_its_locale() {
    let fixture = Fixture::start_with(SCHEMA, &create_queries_sql(), "").await;
    let node = fixture.start_node().await;
    fixture.run_sql("ALTER TABLE items ALTER body TYPE text COLLATE \"en-US-x-icu\"");
    let mut names = Vec::new();
    for plan in fixture.catalog.queries.iter().filter(|plan| plan.parent.is_none()) {
        if let Err(error) = fetch_root(&node, plan).await {
            assert!(
                error.to_string().contains("body now has the collation en-US-x-icu"),
                "{error}"
            );
            names.push(&*plan.name);
        }
    }
    names.sort_unstable();
    // A derived query of `bodies` maps letter case.
    assert_eq!(names, ["bodies", "by_body"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn running_node_follows_an_enum_that_a_query_only_casts_to() {
    let schema = format!("{SCHEMA} CREATE TYPE size AS ENUM ('small', 'large')");
    let queries = "-- name: sized\n-- access: public\n
        SELECT id, body::size AS size FROM items WHERE body::size > 'small' ORDER BY size, id";
    let fixture = Fixture::start_with(&schema, queries, "").await;
    let node = fixture.start_node().await;
    fixture.run_sql("ALTER TYPE size ADD VALUE 'medium' BEFORE 'large'");
    let find_adapted = || node.database.get_adaptations().get_catalog(fixture.catalog.id).cloned();
    muster_cluster::wait_until("the plan is adapted", TIMEOUT, || Ok(find_adapted().is_some()))
        .unwrap();
    let compiled = compile(&fixture.server.get_url(), queries, "").await;
    assert_eq!(describe(&find_adapted().unwrap().queries[0]), describe(&compiled.queries[0]));
}
