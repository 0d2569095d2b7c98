//! Refusals and warnings, with their lines.

use muster_catalog::fixtures::get_wicklow_schema;
use muster_catalog::{Severity, check_application, compile, load_schema};
use muster_plan::{Collation, QualifiedName};

use crate::support::*;

const SCHEMA_SQL: &str = r#"
CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE COLLATION system (provider = libc, locale = 'C.UTF-8');
CREATE TABLE t (
    id integer PRIMARY KEY, other_id integer, at timestamptz, address inet, document jsonb,
    loose_text text COLLATE loose, system_text text COLLATE system, c_text text COLLATE "C",
    icu_text text COLLATE "und-x-icu", doubled integer GENERATED ALWAYS AS (id * 2) STORED
);
CREATE TABLE keyless (id integer);
CREATE TABLE deferred (id integer PRIMARY KEY DEFERRABLE);
CREATE TABLE address_keyed (id inet PRIMARY KEY);
CREATE UNLOGGED TABLE scratch (id integer PRIMARY KEY);
CREATE TABLE secured (id integer PRIMARY KEY);
ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
CREATE VIEW summary AS SELECT id FROM t;
CREATE TABLE base (id integer PRIMARY KEY);
CREATE TABLE child () INHERITS (base);
CREATE TABLE whole (id integer PRIMARY KEY) PARTITION BY RANGE (id);
CREATE UNLOGGED TABLE part PARTITION OF whole DEFAULT;
CREATE TABLE logged_whole (id integer PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE logged_part PARTITION OF logged_whole DEFAULT;
CREATE FOREIGN DATA WRAPPER wrapper;
CREATE SERVER elsewhere FOREIGN DATA WRAPPER wrapper;
CREATE FOREIGN TABLE remote (id integer) SERVER elsewhere;
"#;

/// The SQL, whose last line is the one to be reported, and a part of the message.
const REFUSALS: &[(&str, &str)] = &[
    ("SELECT id\nFROM missing", "does not exist"),
    ("SELECT id FROM t\nWHERE missing = 1", "\"missing\" does not exist"),
    ("SELECT a.id FROM t a JOIN t b ON b.id = a.other_id\nWHERE id = 1", "ambiguous"),
    (
        "SELECT id\nFROM t a234567890123456789012345678901234567890123456789012345678901234",
        "more than 63 bytes",
    ),
    ("SELECT id\nFROM scratch", "unlogged"),
    ("SELECT id\nFROM whole", "unlogged partition"),
    ("SELECT id\nFROM logged_part", "is a partition"),
    ("SELECT id\nFROM base", "inheritance"),
    ("SELECT id\nFROM remote", "foreign"),
    ("SELECT id FROM t WHERE id IN\n(SELECT id FROM secured)", "row-level security"),
    ("SELECT id FROM t\nWHERE at < 'now'", "UTC offset"),
    ("SELECT id FROM t\nWHERE random() < 0.5", "random is not IMMUTABLE"),
    ("SELECT\nother_id ISNULL FROM t", "ISNULL"),
    ("SELECT id FROM t\nWHERE c_text = E'\\v'", "escape"),
    ("SELECT\nc_text LIKE 'a' ~ 'b' AS text FROM t", "before another operator"),
    ("SELECT\nINTERVAL(0) '1.5 seconds' AS span FROM t", "precision"),
    ("SELECT id FROM t\nWHERE id", "must be boolean"),
    ("SELECT id FROM t\nWHERE :p IS NULL", "type of :p"),
    ("SELECT id FROM t\nWHERE id = $1", "has no name"),
    ("SELECT id FROM t\nORDER BY 2", "no position 2"),
    ("SELECT id,\nid + 1 FROM t", "no name"),
    ("SELECT id,\nother_id AS id FROM t", "two result columns"),
    ("SELECT count(*),\nid FROM t", "without GROUP BY"),
    ("SELECT id FROM (SELECT id,\ngenerate_series(1, 2) FROM t) s", "not a function of one row"),
    ("SELECT 1 AS one FROM (SELECT\nstddev(id) FROM t) s", "not a function of one row"),
    ("SELECT TOP 5 id FROM t", "syntax error"),
    ("SELECT id FROM t FOR SHARE", "locking"),
    ("SELECT id FROM t;\nSELECT id FROM t", "exactly one SELECT"),
    ("SELECT id FROM t\nWHERE id = = 1", "syntax error"),
    ("SELECT id FROM t\nWHERE c_text = 'open", "syntax error"),
    ("DROP TABLE t", "kind of statement"),
    ("UPDATE t\nSET id = 2 WHERE id = :id", "changes the key"),
    ("UPDATE t\nSET missing = 2 WHERE id = :id", "does not exist"),
    ("UPDATE t\nSET address = :address WHERE id = :id", "type of :address"),
    ("UPDATE summary SET id = 1", "view"),
    ("DELETE FROM keyless WHERE id = :id", "no primary key"),
    ("INSERT INTO t (id) VALUES (1), (2)", "several rows"),
    ("INSERT INTO t (id) VALUES (1, 2)", "1 columns and 2 values"),
    (
        "INSERT INTO t (id) VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING",
        "conflict target",
    ),
];

/// The SQL, and a part of the cause for which a node cannot maintain it.
const REEXECUTED: &[(&str, &str)] = &[
    ("SELECT id\nFROM keyless", "no primary key"),
    ("SELECT id\nFROM deferred", "deferrable"),
    ("SELECT count(*)\nFROM address_keyed", "unsupported type inet"),
    ("SELECT id FROM t WHERE EXISTS\n(SELECT FROM address_keyed)", "unsupported type inet"),
    ("SELECT id\nFROM summary", "view"),
    ("SELECT loose_text, count(*) FROM t\nGROUP BY loose_text", "nondeterministic"),
    ("-- inputs: t\nSELECT sum(id) FROM t\nGROUP BY loose_text", "nondeterministic"),
    ("SELECT DISTINCT\nloose_text FROM t", "nondeterministic"),
    ("SELECT id FROM t\nWHERE c_text < icu_text", "different collations"),
    ("SELECT id FROM t\nWHERE at < '2030-01-01 00:00'", "UTC offset"),
    ("SELECT id FROM t WHERE EXISTS\n(SELECT FROM t WHERE false ORDER BY count(*))", "ORDER BY"),
    ("SELECT id FROM t\nORDER BY at", "not selected"),
    ("SELECT document FROM t\nORDER BY 1", "jsonb"),
    ("SELECT id FROM t WHERE id NOT IN\n(SELECT other_id FROM t)", "NOT IN"),
    ("SELECT id FROM t WHERE NOT (id = 1 OR other_id IN\n(SELECT id FROM t))", "NOT IN"),
    ("SELECT id FROM t WHERE (other_id IN\n(SELECT id FROM t)) IS NULL", "NOT IN"),
    ("SELECT id FROM t WHERE id IN\n(SELECT id FROM t LIMIT 1)", "LIMIT"),
    ("SELECT id FROM t WHERE EXISTS\n(SELECT count(*) FROM t)", "this aggregate is not supported"),
    ("SELECT a.id FROM t a JOIN t b ON b.id =\n(SELECT id FROM t)", "scalar subquery"),
    ("SELECT id FROM t a WHERE EXISTS\n(SELECT FROM t b WHERE b.id > a.id)", "no equality"),
    ("SELECT a.id FROM t a\nJOIN t b ON b.other_id = a.other_id", "not many-to-one"),
    ("SELECT a.id FROM t a\nFULL JOIN t b ON b.id = a.id", "this join"),
    ("SELECT\nsum(id) FROM t", "would receive t.id"),
    ("SELECT ntile(2) OVER () FROM t", "window function"),
    ("SELECT sum(id) OVER (ROWS 1 PRECEDING) AS total FROM t", "window frame"),
    ("SELECT id FROM t EXCEPT SELECT id FROM t", "EXCEPT"),
    ("WITH RECURSIVE a AS (SELECT id FROM t) SELECT id FROM a", "WITH RECURSIVE"),
];

#[tokio::test]
async fn refusals_name_the_line_and_the_cause() {
    let client = create_database(SCHEMA_SQL).await;
    let (schema, mut mismatches) = (load_schema(&client).await.unwrap(), Vec::new());
    for (sql, expected) in REFUSALS {
        compile_public(&schema, sql);
        schema.probes.answer_questions(&client).await.unwrap();
        let compilation = compile_public(&schema, sql);
        let is_expected = matches!(compilation.diagnostics.as_slice(), [diagnostic]
            if diagnostic.message.contains(expected) && diagnostic.line == 2 + sql.lines().count());
        if !is_expected || compilation.catalog.is_some() {
            mismatches.push(format!("{sql}\n{:?}", compilation.diagnostics));
        }
    }
    for (sql, expected) in REEXECUTED {
        let compilation =
            compile_with_answers(&client, &schema, || compile_public(&schema, sql)).await;
        if !find_reexecution_cause(&compilation).is_some_and(|cause| cause.contains(expected)) {
            mismatches.push(format!("{sql}\n{:?}", compilation.diagnostics));
        }
    }
    assert_eq!(mismatches.join("\n\n"), "");
    for sql in [
        "SELECT loose_text FROM t WHERE system_text = 'a' AND system_text LIKE 'a%'",
        "SELECT system_text FROM t WHERE lower(system_text) < 'a' ORDER BY system_text",
        "SELECT loose_text FROM t WHERE loose_text = 'a' ORDER BY loose_text",
        "SELECT id FROM t WHERE c_text < icu_text COLLATE \"und-x-icu\"",
        "-- replaces policies: secured\nDELETE FROM secured WHERE id = :id",
        "UPDATE t SET at = now() WHERE id = :id AND system_text < :name AND id IN (SELECT id FROM summary)",
    ] {
        expect_catalog(compile_public(&schema, sql), sql);
    }
}

#[tokio::test]
async fn default_collation_is_the_database_collation() {
    let schema_sql = "CREATE TABLE t (id text PRIMARY KEY)";
    let name = QualifiedName::new("pg_catalog", "default");
    let libc =
        Collation::Other { name: name.clone(), locale: "C.UTF-8".into(), is_deterministic: true };
    for (options, expected) in [
        ("LOCALE 'C' ENCODING 'UTF8'", Some(Collation::C)),
        ("LOCALE 'C.UTF-8' ENCODING 'UTF8'", Some(libc)),
        (
            "LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'de' ENCODING 'UTF8'",
            Some(Collation::Icu { name, locale: "de".into() }),
        ),
        ("LOCALE 'C' ENCODING 'LATIN1'", None),
    ] {
        let client = create_database_with_options(options, schema_sql).await;
        let schema = load_schema(&client).await.unwrap();
        let catalog = compile_public(&schema, "SELECT id FROM t ORDER BY id").catalog;
        let collation = catalog.map(|catalog| catalog.queries[0].order[0].collation.clone());
        assert_eq!(collation, expected, "{options}");
    }
}

#[tokio::test]
async fn wildcard_in_an_insert_is_refused_with_the_columns_that_replace_it() {
    let client = create_database(
        r#"CREATE TABLE drafts (id int PRIMARY KEY, "Title" text, "order" int);
           CREATE TABLE posts (LIKE drafts INCLUDING ALL)"#,
    )
    .await;
    let schema = load_schema(&client).await.unwrap();
    for (sql, wildcard) in [
        ("INSERT INTO posts SELECT * FROM drafts WHERE id = :id", "*"),
        (
            r#"INSERT INTO posts (id, "Title", "order") SELECT d.* FROM drafts d WHERE id = :id"#,
            "d.*",
        ),
    ] {
        let compilation = compile_public(&schema, sql);
        assert!(compilation.catalog.is_none(), "{sql} is accepted");
        let (_, columns) = compilation.diagnostics[0].fix.split_once(": ").unwrap();
        let rewritten = sql.replace(wildcard, columns) + " AND NOT EXISTS (SELECT * FROM posts)";
        let catalog = expect_catalog(compile_public(&schema, &rewritten), &rewritten);
        let statement = &catalog.mutations[0].statements[0];
        assert_eq!(statement.assignments.len(), 3);
        client.prepare(&statement.sql).await.unwrap();
    }
}

#[tokio::test]
async fn postgresql_errors_appear_at_their_line() {
    let client = create_database(SCHEMA_SQL).await;
    let directory = tempfile::tempdir().unwrap();
    let queries = "-- name: everything\n-- access: public\nSELECT id, c_text FROM t WHERE id > :low;\n\
                   -- name: derived\nSELECT id FROM everything WHERE c_text = :word;";
    let mutations = "-- name: change\n-- access: public\nUPDATE t SET c_text = 'éééééééééééééééé'\n\
                     WHERE id = :id AND\n  missing_function(id)\nAND true";
    std::fs::write(directory.path().join("queries.sql"), queries).unwrap();
    std::fs::write(directory.path().join("mutations.sql"), mutations).unwrap();
    let compilation = check_application(&client, directory.path()).await.unwrap();
    assert!(compilation.catalog.is_none());
    let [diagnostic] = compilation.diagnostics.as_slice() else { panic!("{compilation:?}") };
    assert_eq!((&diagnostic.file, diagnostic.line), (&directory.path().join("mutations.sql"), 5));
    assert!(diagnostic.message.contains("missing_function(integer) does not exist"));
}

#[test]
fn query_without_a_usable_index_gets_a_warning() {
    let schema = get_wicklow_schema();
    for (sql, warning_count) in [
        ("SELECT id FROM jobs WHERE title = :title", 1),
        ("SELECT id FROM jobs WHERE technician_id = :id", 1),
        ("SELECT id FROM jobs WHERE technician_id = :id AND status = 'on_hold'", 0),
        ("SELECT id FROM jobs WHERE site_id = :id OR title = :title", 1),
        ("SELECT id FROM jobs WHERE site_id = :id OR job_number = :id", 0),
        ("SELECT id, title FROM jobs ORDER BY title LIMIT 5", 1),
        ("SELECT id FROM jobs ORDER BY id LIMIT 5", 0),
        (
            "SELECT id FROM assets a WHERE site_id = :id AND EXISTS (SELECT FROM jobs WHERE asset_id = a.id)",
            1,
        ),
    ] {
        let compilation = compile_public(&schema, sql);
        assert!(compilation.catalog.is_some(), "{sql}");
        assert_eq!(compilation.diagnostics.len(), warning_count, "{sql}");
        assert!(
            compilation
                .diagnostics
                .iter()
                .all(|diagnostic| diagnostic.severity == Severity::Warning)
        );
    }
}

#[test]
fn every_refused_definition_is_reported() {
    let queries = "SELECT 1;\n-- name: a\n-- access: public\nSELECT count(*) FROM regions;\n\
                   -- name: A\n-- access: public\nSELECT id FROM regions;\n-- name: 1st\n\
                   -- name: empty\n-- name: over_count\nSELECT * FROM a;";
    let compilation = compile(&get_wicklow_schema(), queries, "-- name: read\nSELECT 1");
    let lines: Vec<_> = compilation.diagnostics.iter().map(|diagnostic| diagnostic.line).collect();
    assert_eq!(lines, [1, 5, 8, 9, 10, 2]);
}
