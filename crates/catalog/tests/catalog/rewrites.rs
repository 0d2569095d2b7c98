//! The fix of a refused or re-executed query leads to SQL that a node maintains, and that does the same in PostgreSQL.

use muster_catalog::{Compilation, Schema, load_schema};
use tokio_postgres::Client;

use crate::support::*;

const SETUP_SQL: &str = r#"
    CREATE TABLE a (id int PRIMARY KEY, parent_id int, name text COLLATE "en-x-icu", tags text[], at timestamptz, address inet);
    CREATE TABLE b (id int PRIMARY KEY, a_id int REFERENCES a, n int);
    CREATE VIEW large_b AS SELECT id, n FROM b WHERE n > 2;
    INSERT INTO a SELECT i, nullif(i / 2, 0), 'name_' || i % 4, ARRAY['x' || i], to_timestamp(i * 86400) FROM generate_series(1, 9) i;
    INSERT INTO b SELECT i, 1 + i % 5, i * 7 % 6 FROM generate_series(1, 20) i"#;

/// Each case has three lines: the refused SQL, a part of its fix, and the SQL that follows the fix.
const CASES: &str = include_str!("rewrites.sql");

async fn compile_with_probes(client: &Client, schema: &Schema, sql: &str) -> Compilation {
    let annotation = if is_query(sql) { "-- inputs: all\n" } else { "" };
    compile_with_answers(client, schema, || compile_public(schema, &format!("{annotation}{sql}")))
        .await
}

fn is_query(sql: &str) -> bool {
    !["INSERT", "UPDATE", "DELETE"].iter().any(|keyword| sql.contains(keyword))
}

/// The sorted rows of a query, or those of both tables after a mutation.
async fn run_case(client: &Client, sql: &str) -> Vec<String> {
    let sql = sql.replace(":address", "'192.0.2.1'");
    let (change, query) = match is_query(&sql) {
        true => ("", sql.as_str()),
        false => (sql.as_str(), "SELECT a::text FROM a UNION ALL SELECT b::text FROM b"),
    };
    client.batch_execute(&format!("BEGIN; {change}")).await.expect(&sql);
    let rows = client
        .query(&format!("SELECT q::text FROM ({query}) AS q ORDER BY 1"), &[])
        .await
        .expect(&sql);
    client.batch_execute("ROLLBACK").await.unwrap();
    rows.iter().map(|row| row.get(0)).collect()
}

#[tokio::test]
async fn each_fix_leads_to_equivalent_sql_that_compiles() {
    let client = create_database(SETUP_SQL).await;
    let (schema, mut problems) = (load_schema(&client).await.unwrap(), Vec::new());
    for case in CASES.split("\n\n") {
        let [refused, fix, rewritten] = Vec::from_iter(case.lines())[..] else { panic!("{case}") };
        let compilation = compile_with_probes(&client, &schema, refused).await;
        let fix = &fix["-- ".len()..];
        let is_refused = compilation.catalog.is_none()
            && compilation.diagnostics.iter().any(|diagnostic| diagnostic.fix.contains(fix));
        if !is_refused
            && !find_reexecution_cause(&compilation).is_some_and(|cause| cause.contains(fix))
        {
            problems.push(format!("{refused}\n{:?}", compilation.diagnostics));
        }
        let compilation = compile_with_probes(&client, &schema, rewritten).await;
        if compilation.catalog.is_none() || find_reexecution_cause(&compilation).is_some() {
            problems.push(format!("{rewritten}\n{:?}", compilation.diagnostics));
        }
        let expected = run_case(&client, refused).await;
        assert!(!expected.is_empty(), "{refused}");
        assert_eq!(run_case(&client, rewritten).await, expected, "{rewritten}");
    }
    assert!(problems.is_empty(), "{}", problems.join("\n\n"));
}
