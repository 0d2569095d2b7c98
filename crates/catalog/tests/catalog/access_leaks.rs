//! Definitions that would reach another tenant's rows, each beside a similar one that cannot.

use muster_catalog::{Severity, compile, load_schema};

use crate::support::{compile_with_answers, create_database, declare_access};

const SCHEMA: &str = "
    CREATE EXTENSION citext;
    CREATE EXTENSION pg_trgm;
    CREATE EXTENSION tablefunc;
    CREATE EXTENSION unaccent;
    DO $$ BEGIN CREATE ROLE signed_in; EXCEPTION WHEN duplicate_object OR unique_violation THEN END $$;
    CREATE SCHEMA auth;
    CREATE FUNCTION auth.jwt() RETURNS jsonb STABLE RETURN current_setting('request.jwt.claims')::jsonb;
    CREATE TABLE users (id int PRIMARY KEY, team text, email text);
    CREATE TABLE templates (id int PRIMARY KEY, owner_id int, body text);
    CREATE TABLE items (id int PRIMARY KEY, template_id int REFERENCES templates, body text);
    CREATE TABLE jobs (
        id int PRIMARY KEY, owner_id int, team text, code citext, data jsonb, due timestamptz, reviewer_id int,
        country text, template_id int REFERENCES templates, item_id int REFERENCES items);
    CREATE TABLE tasks (id int PRIMARY KEY, job_id int REFERENCES jobs, position int, is_done boolean);
    CREATE TABLE comments (id int PRIMARY KEY, subject_type text, subject_id int);
    CREATE TABLE alerts (id int PRIMARY KEY, subject_type text, subject_id int, status text, user_id int);
    CREATE INDEX ON alerts (subject_type, subject_id);
    CREATE INDEX ON alerts (status, user_id);
    CREATE TABLE tags (id int PRIMARY KEY, team text, subject_type text, subject_id int, user_id int);
    CREATE INDEX ON tags (team, subject_type, subject_id);
    CREATE INDEX ON tags (subject_id, subject_type);
    CREATE INDEX ON tags (team, user_id);
    CREATE INDEX ON tags (user_id);
    CREATE TABLE countries (code text PRIMARY KEY, name text);
    CREATE TABLE profiles (id int PRIMARY KEY, name text);
    CREATE TABLE stars (owner_id int, job_id int REFERENCES jobs, PRIMARY KEY (owner_id, job_id));
    ALTER TABLE countries ENABLE ROW LEVEL SECURITY;
    ALTER TABLE profiles ENABLE ROW LEVEL SECURITY;
    ALTER TABLE stars ENABLE ROW LEVEL SECURITY;
    CREATE POLICY readable ON countries USING (auth.jwt() ->> 'role' = 'signed_in');
    CREATE POLICY readable ON profiles USING (auth.jwt() ->> 'role' = 'signed_in');
    CREATE POLICY own ON profiles USING (id = (auth.jwt() ->> 'owner')::int);
    CREATE POLICY own ON stars USING (owner_id = (auth.jwt() ->> 'owner')::int);
    CREATE VIEW job_list AS SELECT * FROM jobs;
    CREATE VIEW user_list AS SELECT * FROM users WHERE auth.jwt() ->> 'role' = 'staff';
    CREATE VIEW job_tasks AS SELECT t.job_id, t.position FROM tasks t;
    GRANT SELECT ON ALL TABLES IN SCHEMA public TO signed_in;";

const ACCESS: &str = "
    link: jobs.id -> tasks.job_id, comments.subject_id
    link: templates.id -> items.template_id
    link: profiles.id -> jobs.owner_id
    polymorphic: comments.subject_id by subject_type, alerts.user_id by nothing
    public: templates where owner_id is null";
const ROLE: &str = "-- policies of: signed_in\n";
const OWN_JOB: &str = "jobs.id = :job_id AND jobs.owner_id = :auth_owner";

/// Compiles the application `template` with each value for `{}`. `--` at the end of a line separates its definitions.
async fn check_variants(template: &str, refused: &[&str], accepted: &[&str]) {
    let client = create_database(SCHEMA).await;
    let schema = declare_access(&load_schema(&client).await.unwrap(), ACCESS);
    for variant in refused.iter().chain(accepted) {
        let (sql, mut files) = (template.replace("{}", variant), [String::new(), String::new()]);
        for (index, definition) in sql.split("--\n").enumerate() {
            let is_mutation =
                ["INSERT", "UPDATE", "DELETE"].iter().any(|it| definition.contains(it));
            files[usize::from(is_mutation)] += &format!("-- name: item_{index}\n{definition};\n");
        }
        let compilation =
            compile_with_answers(&client, &schema, || compile(&schema, &files[0], &files[1])).await;
        let error = compilation.diagnostics.iter().find(|it| it.severity == Severity::Error);
        match error.map(|error| &error.message) {
            None => assert!(accepted.contains(variant), "accepted: {sql}"),
            Some(message) => assert!(
                refused.contains(variant)
                    && (message.contains("no claim restricts") || message.contains("which tables")),
                "{sql}\n{message}"
            ),
        }
    }
}

#[tokio::test]
async fn role_in_a_policy_grants_no_other_table() {
    for jobs in ["jobs", "job_list"] {
        let sql = format!("{ROLE}SELECT j.id, p.name FROM {jobs} j JOIN {{}}");
        let refused = ["countries p ON p.code = j.country", "profiles p ON p.id = j.owner_id"];
        let accepted = [
            "countries p ON p.code = j.country WHERE j.owner_id = :auth_owner",
            "countries p ON p.code = j.country WHERE :auth_is_staff",
        ];
        check_variants(&sql, &refused, &accepted).await;
    }
}

#[tokio::test]
async fn role_in_a_view_grants_no_other_table() {
    let sql = "SELECT u.email FROM user_list u {}";
    check_variants(sql, &["JOIN jobs j ON j.team = u.team"], &[""]).await;
}

#[tokio::test]
async fn role_grants_nothing_beside_any_form_of_a_claim() {
    let refused = [
        "j.data ->> 'team' = :auth_team",
        "(j.data ->> 'team')::int = :auth_team",
        "lower(j.team) = :auth_team",
        "j.code = CAST(CAST(:auth_team AS text) AS citext)",
        "j.team LIKE :auth_team || '%'",
        "j.team ~ :auth_team",
        "(j.team = :auth_team OR j.team IS NULL)",
        "NOT EXISTS (SELECT FROM users b WHERE b.team = :auth_team AND b.email IS NULL)",
    ];
    let accepted = ["j.owner_id <> :auth_owner", "j.due < now()"];
    for sql in [
        "SELECT j.id, u.email FROM jobs j JOIN users u ON u.id = j.reviewer_id WHERE :auth_role = 'admin' AND {}",
        "SELECT j.id, u.email FROM job_list j JOIN users u ON u.id = j.reviewer_id WHERE :auth_role = 'admin' AND {}",
        "-- rows: any\nUPDATE users SET email = :auth_email FROM jobs j WHERE users.id = j.reviewer_id AND :auth_role = 'admin' AND {}",
    ] {
        check_variants(sql, &refused, &accepted).await;
    }
    let sql = "-- inputs: all\nSELECT id, (SELECT count(*) FROM jobs WHERE {}) AS job_count FROM users WHERE :auth_role = 'admin'";
    check_variants(sql, &["team = :auth_team"], &[":auth_role = 'admin'"]).await;
}

#[tokio::test]
async fn claim_restricts_a_reexecuted_query_as_it_does_a_maintained_one() {
    for source in ["jobs", "job_list"] {
        let sql = format!("SELECT id FROM {source} WHERE {{}}");
        let accepted =
            ["data ->> 'team' = :auth_team AND :auth_role = 'admin'", "lower(team) = :auth_team"];
        check_variants(
            &sql,
            &["data ->> :key = :auth_team", "left(team, 1) = :auth_team"],
            &accepted,
        )
        .await;
    }
    let sql = "SELECT id FROM (SELECT id, lower(team) AS team FROM job_list ORDER BY id {}) AS own WHERE team = :auth_team";
    check_variants(sql, &["LIMIT 1"], &[""]).await;
}

#[tokio::test]
async fn column_that_is_indexed_like_a_polymorphic_reference_needs_its_type() {
    let client = create_database(SCHEMA).await;
    let schema = declare_access(&load_schema(&client).await.unwrap(), ACCESS);
    let count_refusals = async |table: &str, queries: &str, mutations: &str| {
        let compilation =
            compile_with_answers(&client, &schema, || compile(&schema, queries, mutations)).await;
        let mut errors = compilation.diagnostics;
        errors.retain(|item| item.severity == Severity::Error);
        let line = format!("`polymorphic: {table}.subject_id by subject_type`");
        assert!(errors.iter().all(|item| item.fix.contains(&line)), "{errors:?}");
        errors.len()
    };
    for table in ["alerts", "tags"] {
        for (condition, expected_count) in [
            ("subject_id = :auth_owner", 3),
            ("subject_id = ANY (:auth_owners)", 3),
            ("subject_id IN (SELECT id FROM users WHERE id = :auth_owner)", 3),
            ("(subject_id = :auth_owner OR user_id = :auth_owner)", 3),
            ("subject_id = :auth_owner AND subject_type = :kind", 3),
            ("subject_id = :auth_owner AND subject_type = 'User'", 0),
            ("((subject_id = :auth_owner AND subject_type = 'User') OR user_id = :auth_owner)", 0),
            ("user_id = :auth_owner", 0),
        ] {
            let queries = format!(
                "-- name: maintained\nSELECT id FROM {table} WHERE {condition};\n\
                 -- name: reexecuted\nSELECT stddev(id) AS spread FROM {table} WHERE {condition};"
            );
            let mutations =
                format!("-- name: clear\nDELETE FROM {table} WHERE id = :id AND {condition};");
            let count = count_refusals(table, &queries, &mutations).await;
            assert_eq!(count, expected_count, "{table}: {condition}");
        }
    }
    let query = "-- name: own\nSELECT id FROM alerts WHERE subject_id = :auth_owner AND subject_type = 'User';";
    for (value, expected_count) in [(":kind", 1), ("'User'", 0)] {
        let mutation = format!(
            "-- name: add\nINSERT INTO alerts (id, subject_type, subject_id) VALUES (:id, {value}, :auth_owner);"
        );
        assert_eq!(count_refusals("alerts", query, &mutation).await, expected_count, "{value}");
    }
}

#[tokio::test]
async fn insert_that_can_aggregate_guards_nothing() {
    let sql = "INSERT INTO tasks (id, job_id, position, is_done) SELECT :id, :job_id, {};
         -- rows: any
         DELETE FROM tasks WHERE job_id = :job_id AND position < 0";
    let source = format!("FROM jobs WHERE {OWN_JOB}");
    let variants = [
        format!("max(jobs.id), EXISTS (SELECT FROM users WHERE id = :auth_owner) {source}"),
        format!("jobs.id, true {source} GROUP BY ROLLUP (jobs.id)"),
        format!("jobs.id, true {source} GROUP BY GROUPING SETS ((jobs.id), ())"),
        format!("(SELECT max(jobs.id)), true {source}"),
        format!(
            "1, EXISTS (SELECT FROM users WHERE id = :auth_owner AND id < max(jobs.id)) {source}"
        ),
        format!(
            "1, true WHERE EXISTS (SELECT EXISTS (SELECT FROM users WHERE id = :auth_owner AND id < max(jobs.id)) {source})"
        ),
        format!("(SELECT max(position) FROM tasks WHERE job_id = jobs.id), true {source}"),
        format!("jobs.id, count(*) > 0 {source} GROUP BY jobs.id"),
    ];
    let variants = variants.each_ref().map(String::as_str);
    check_variants(sql, &variants[..6], &variants[6..]).await;
}

#[tokio::test]
async fn later_guard_must_not_read_the_inserted_row_through_a_view() {
    let sql = "INSERT INTO tasks (id, job_id, position) VALUES (:id, :job_id, :auth_owner);\nSELECT 1 FROM {}";
    let accepted = format!("jobs WHERE {OWN_JOB}");
    check_variants(
        sql,
        &["job_tasks WHERE job_id = :job_id AND position = :auth_owner"],
        &[&accepted],
    )
    .await;
}

#[tokio::test]
async fn element_of_an_argument_is_no_constant() {
    let sql = "-- rows: any
        DELETE FROM comments USING jobs, unnest(:names::text[]) AS item (name) WHERE subject_id = jobs.id AND {}";
    let refused = [
        "subject_type = item.name AND owner_id = :auth_owner",
        "subject_type = 'Job' AND data ->> item.name = :auth_team",
    ];
    check_variants(sql, &refused, &["subject_type = 'Job' AND data ->> 'team' = :auth_team"]).await;
}

#[tokio::test]
async fn reference_to_a_public_row_gives_no_right_to_change_it() {
    let sql = format!(
        "UPDATE jobs SET item_id = items.id FROM items JOIN templates t ON t.id = items.template_id
         WHERE items.id = :item_id AND (t.owner_id IS NULL OR t.owner_id = :auth_owner) AND {OWN_JOB} --
         -- rows: any
         {{}} AND {OWN_JOB}"
    );
    let refused = [
        "UPDATE templates SET body = :body FROM jobs WHERE templates.id = jobs.template_id",
        "UPDATE items SET body = :body FROM jobs WHERE items.id = jobs.item_id",
        "DELETE FROM items USING jobs WHERE items.template_id = jobs.template_id",
        "INSERT INTO items (id, template_id) SELECT :id, jobs.template_id FROM jobs WHERE true",
    ];
    let accepted = [
        "UPDATE templates SET body = :body FROM jobs WHERE templates.id = jobs.template_id AND templates.owner_id = :auth_owner",
        "UPDATE jobs SET team = templates.body FROM templates WHERE templates.id = jobs.template_id",
        "INSERT INTO jobs (id, owner_id, template_id) SELECT :id, :auth_owner, jobs.template_id FROM jobs WHERE true",
    ];
    check_variants(&sql, &refused, &accepted).await;
}

#[tokio::test]
async fn write_under_policies_chooses_no_value_that_grants_a_table_without_policies() {
    let sql = format!(
        "{ROLE}INSERT INTO stars (owner_id, job_id) VALUES (:auth_owner, :job_id) --\n{ROLE}{{}}"
    );
    let refused = [
        "SELECT jobs.id, jobs.team FROM stars JOIN jobs ON jobs.id = stars.job_id",
        "UPDATE jobs SET team = :team FROM stars WHERE jobs.id = :id AND jobs.id = stars.job_id AND stars.owner_id = :auth_owner",
        "INSERT INTO tasks (id, job_id) SELECT :id, job_id FROM stars WHERE owner_id = :auth_owner AND job_id = :job_id",
    ];
    check_variants(&sql, &refused, &["SELECT job_id FROM stars"]).await;
}

#[tokio::test]
async fn function_of_an_extension_needs_a_declaration_unless_it_reads_no_table() {
    let sql = "SELECT id FROM job_list WHERE owner_id = :auth_owner AND {}";
    let refused = "team IN (SELECT a FROM crosstab('SELECT team, id, email FROM users') AS pivot (a text, b text))";
    check_variants(sql, &[refused], &["unaccent(team) = 'a'", "team % 'a'"]).await;
}
