//! A query with a role's policies returns what PostgreSQL returns to that role.

use muster_catalog::{compile, load_schema};
use muster_plan::{Value, bind_parameters};
use muster_reference::QueryRun;
use serde_json::json;

use crate::queries::fetch_tables;
use crate::support::{compile_definition, create_database, expect_catalog};

const SCHEMA: &str = "
    CREATE ROLE member; CREATE ROLE staff ROLE member; CREATE ROLE visitor;
    CREATE SCHEMA auth;
    CREATE FUNCTION auth.jwt() RETURNS jsonb STABLE RETURN current_setting('request.jwt.claims')::jsonb;
    CREATE FUNCTION auth.uid() RETURNS uuid STABLE RETURN (auth.jwt() ->> 'sub')::uuid;
    CREATE FUNCTION is_allowed(id int) RETURNS boolean STABLE RETURN id > 0;
    CREATE FUNCTION make_id(n int) RETURNS uuid RETURN lpad(n::text, 32, '0')::uuid;
    CREATE TABLE members (team_id int, user_id uuid, PRIMARY KEY (team_id, user_id));
    CREATE TABLE teams (id int PRIMARY KEY, tenant_id int, name text);
    CREATE TABLE documents (id int PRIMARY KEY, team_id int, owner_id uuid, is_deleted boolean);
    CREATE TABLE invoices (id int PRIMARY KEY, tenant text);
    CREATE TABLE checked (id int PRIMARY KEY, owner_id uuid);
    CREATE TABLE cyclic (id int PRIMARY KEY);
    INSERT INTO members SELECT n % 5, make_id(n % 3) FROM generate_series(1, 8) AS n;
    INSERT INTO teams SELECT n, n % 2, 'Team ' || n FROM generate_series(0, 4) AS n;
    INSERT INTO documents SELECT n, n % 5, make_id(n % 4), n % 7 = 0 FROM generate_series(1, 40) AS n;
    INSERT INTO invoices SELECT n, 't' || n % 2 FROM generate_series(1, 6) AS n;
    CREATE POLICY own ON members TO staff USING (user_id = (SELECT auth.uid()));
    CREATE POLICY tenant ON teams
        USING (tenant_id = (current_setting('request.jwt.claims', true)::json ->> 'tenant_id')::int);
    CREATE POLICY own ON documents FOR SELECT TO member USING (owner_id = auth.uid());
    CREATE POLICY team ON documents FOR SELECT TO member
        USING (EXISTS (SELECT 1 FROM members m WHERE m.team_id = documents.team_id));
    CREATE POLICY live ON documents AS RESTRICTIVE USING (NOT is_deleted);
    CREATE POLICY other_command ON documents FOR DELETE USING (true);
    CREATE POLICY other_role ON documents TO visitor USING (true);
    CREATE POLICY tenant ON invoices
        USING (tenant = auth.jwt() -> 'app_metadata' ->> 'tenant' OR auth.jwt() ->> 'level' = 'admin');
    CREATE POLICY helper ON checked USING (is_allowed(id));
    CREATE POLICY itself ON cyclic USING (id IN (SELECT id FROM cyclic));
    ALTER TABLE members ENABLE ROW LEVEL SECURITY; ALTER TABLE teams ENABLE ROW LEVEL SECURITY;
    ALTER TABLE documents ENABLE ROW LEVEL SECURITY; ALTER TABLE invoices ENABLE ROW LEVEL SECURITY;
    ALTER TABLE checked ENABLE ROW LEVEL SECURITY; ALTER TABLE cyclic ENABLE ROW LEVEL SECURITY;
    CREATE TABLE profiles (id uuid PRIMARY KEY, team_id int, rank varchar, is_banned boolean, teams int[]);
    INSERT INTO profiles VALUES (make_id(0), 1, 'user', NULL, '{2}'), (make_id(1), 2, 'user', false, '{3, NULL}'),
                                (make_id(2), NULL, 'admin', false, NULL);
    CREATE TABLE boards (id int PRIMARY KEY, team_id int);
    CREATE TABLE drafts (id int PRIMARY KEY, team_id int);
    CREATE TABLE sheets (id int PRIMARY KEY, team_id int);
    INSERT INTO boards SELECT n, nullif(n % 5, 0) FROM generate_series(1, 10) AS n;
    CREATE POLICY team ON boards USING (team_id = (SELECT team_id FROM profiles WHERE id = auth.uid() LIMIT 1));
    CREATE POLICY rank ON boards USING ((SELECT rank FROM profiles WHERE id = auth.uid()) IN ('admin', 'owner'));
    CREATE POLICY teams ON boards USING (team_id = ANY ((SELECT teams FROM profiles WHERE id = auth.uid())::int[])
        AND NOT (SELECT is_banned FROM profiles WHERE id = auth.uid()));
    CREATE POLICY guest ON boards USING (id = 5 AND (SELECT is_banned FROM profiles WHERE id = auth.uid()) IS NOT FALSE
        OR id = 10 AND (SELECT is_banned FROM profiles WHERE id = auth.uid()) IS FALSE);
    CREATE POLICY many_rows ON drafts USING (team_id = (SELECT team_id FROM members WHERE user_id = auth.uid() LIMIT 1));
    CREATE POLICY missing_row ON sheets USING ((SELECT team_id FROM profiles WHERE id = auth.uid()) IS NULL);
    ALTER TABLE boards ENABLE ROW LEVEL SECURITY; ALTER TABLE drafts ENABLE ROW LEVEL SECURITY;
    ALTER TABLE sheets ENABLE ROW LEVEL SECURITY;
    GRANT USAGE ON SCHEMA auth TO member; GRANT SELECT ON ALL TABLES IN SCHEMA public TO member";

/// Each returns integers, in a total order.
const QUERIES: &[&str] = &[
    "SELECT id FROM documents ORDER BY id",
    "SELECT m.id FROM documents m WHERE m.team_id > 1 OR m.id = 4 ORDER BY m.id LIMIT 5",
    "SELECT d.id, t.tenant_id FROM documents d JOIN teams t ON t.id = d.team_id ORDER BY d.id",
    "SELECT d.id, t.tenant_id FROM documents d LEFT JOIN teams t ON t.id = d.team_id ORDER BY d.id",
    "SELECT id FROM teams WHERE NOT EXISTS (SELECT FROM members WHERE team_id = teams.id) ORDER BY id",
    "SELECT id FROM teams WHERE id IN (SELECT team_id FROM documents WHERE id < 9) ORDER BY id",
    "SELECT id FROM invoices ORDER BY id",
    "SELECT id FROM boards ORDER BY id",
    "SELECT d.id, b.team_id FROM documents d JOIN boards b ON b.id = d.id ORDER BY d.id",
];

#[tokio::test]
async fn queries_with_policies_equal_postgresql_and_other_policies_are_refused() {
    let client = create_database(SCHEMA).await;
    let schema = load_schema(&client).await.unwrap();
    for sql in QUERIES {
        let compilation = compile_definition(&schema, &format!("-- policies of: member\n{sql}"));
        let plan = &expect_catalog(compilation, sql).queries[0];
        let tables = fetch_tables(&client, plan).await;
        let mut results = Vec::new();
        for number in 0..4 {
            let claims = json!({
                "sub": format!("00000000-0000-0000-0000-{number:012}"),
                "tenant_id": number % 2,
                "level": if number == 3 { "admin" } else { "user" },
                "app_metadata": {"tenant": format!("t{}", number % 2)},
            });
            let session_sql = format!("SET ROLE member; SET request.jwt.claims = '{claims}'");
            client.batch_execute(&session_sql).await.unwrap();
            let rows = client.query(*sql, &[]).await.unwrap();
            client.batch_execute("RESET ROLE").await.unwrap();
            let read_row = |row: &tokio_postgres::Row| {
                let values = (0..row.len()).map(|index| row.get::<_, Option<i32>>(index));
                values
                    .map(|value| value.map_or(Value::Null, |item| Value::Int(item.into())))
                    .collect()
            };
            let expected: Vec<Vec<Value>> = rows.iter().map(read_row).collect();
            let claims = claims.as_object().unwrap();
            let parameters = bind_parameters(&plan.parameters, Vec::new(), claims).unwrap();
            let rows = QueryRun::new(plan, &tables, &parameters).get_result();
            assert_eq!(Vec::from_iter(rows.into_iter().map(|row| row.values)), expected, "{sql}");
            results.push(expected);
        }
        assert!(results.iter().any(|rows| *rows != results[0]), "{sql} ignores the claims");
    }

    for (role, sql, expected) in [
        ("member", "SELECT id FROM checked", "is_allowed"),
        ("member", "SELECT id FROM cyclic", "are recursive"),
        ("member", "-- inputs: all\nSELECT id FROM drafts WHERE id = :auth_id", "scalar subquery"),
        ("member", "-- inputs: all\nSELECT id FROM sheets WHERE id = :auth_id", "scalar subquery"),
        ("visitor", "SELECT id FROM documents", "let the role visitor read"),
        ("membr", "SELECT id FROM teams", "let the role membr read"),
    ] {
        let problem = compile_definition(&schema, &format!("-- policies of: {role}\n{sql}"));
        let problem = &problem.diagnostics[0];
        assert!(problem.message.contains(expected), "{problem}");
        assert!(problem.fix.contains("-- replaces policies:"), "{problem}");
    }
    let queries = "-- name: parent\n-- policies of: member\n-- replaces policies: checked
        SELECT c.id FROM checked c JOIN teams t ON t.id = c.id WHERE c.owner_id = :auth_sub;
        -- name: derived\nSELECT id FROM parent WHERE id = :id";
    let catalog = expect_catalog(compile(&schema, queries, ""), queries);
    assert!(catalog.queries[1].parameters.starts_with(&catalog.queries[0].parameters));
}
