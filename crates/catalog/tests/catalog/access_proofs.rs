//! Composite keys, roles, conflict targets and copied values in the access check.

use std::collections::BTreeSet;

use muster_catalog::{Schema, compile, find_unsafe_definitions, load_schema};
use muster_plan::Catalog;

use crate::support::{compile_with_answers, create_database, declare_access, expect_catalog};

const SCHEMA: &str = "
    CREATE TABLE users (id int PRIMARY KEY, tenant_id int, nickname text);
    CREATE TABLE orders (tenant_id int, order_id int, PRIMARY KEY (tenant_id, order_id));
    CREATE TABLE parcels (id int PRIMARY KEY, tenant_id int, order_id int);
    CREATE TABLE imports (id int PRIMARY KEY, tenant_id int, external_id int, UNIQUE (tenant_id, external_id));
    CREATE TABLE exports (id int PRIMARY KEY, tenant_id int, external_id int);
    CREATE TABLE rooms (building int, number int, user_id int, PRIMARY KEY (building, number));
    CREATE TABLE desks (id int PRIMARY KEY, building int, room int, user_id int,
                        FOREIGN KEY (building, room) REFERENCES rooms);
    CREATE TABLE shifts (user_id int, day date, PRIMARY KEY (user_id, day));
    CREATE TABLE holidays (day date PRIMARY KEY, user_id int);
    CREATE TABLE events (id int, at timestamp, tenant_id int, project_id int, PRIMARY KEY (id, at))
        PARTITION BY RANGE (at);
    CREATE TABLE all_events PARTITION OF events DEFAULT;
    ALTER TABLE all_events ADD FOREIGN KEY (project_id) REFERENCES projects;
    CREATE TABLE comments (id int PRIMARY KEY, subject_type text, subject_id int, user_id int);
    CREATE TABLE remarks (id int PRIMARY KEY, event_id int);
    CREATE TABLE posts (id int PRIMARY KEY, user_id int, audience text, team text, is_open boolean);
    CREATE TABLE cards (id int PRIMARY KEY, user_id int, data jsonb,
                        project int GENERATED ALWAYS AS ((data ->> 'project')::int) STORED REFERENCES projects);
    CREATE TABLE records (id int PRIMARY KEY, user_id int);
    CREATE TABLE attachments (id int PRIMARY KEY, record_type text, record_id int);
    CREATE TABLE files (id uuid PRIMARY KEY, user_id int);
    CREATE TABLE labels (id int PRIMARY KEY, item_type text, item_id text, user_id int);
    CREATE TABLE kinds (id int PRIMARY KEY);
    CREATE TABLE assets (id int PRIMARY KEY, tenant_id int, kind_id int REFERENCES kinds, task_id int REFERENCES tasks);
    CREATE TABLE lessons (id int PRIMARY KEY, school_id int, user_id int, kind_id int REFERENCES kinds);
    CREATE TABLE pupils (id int PRIMARY KEY, lesson_id int NOT NULL REFERENCES lessons, kind_id int REFERENCES kinds);
    CREATE TABLE skills (tutor_id int, kind_id int REFERENCES kinds, PRIMARY KEY (tutor_id, kind_id));
    CREATE TABLE tickets (id int PRIMARY KEY, tenant_id int, user_id int, kind_id int, batch_id int, thread_id uuid);
    CREATE TABLE purchases (purchase_order_id int, client text, user_id int, PRIMARY KEY (purchase_order_id, client));
    CREATE TABLE deliveries (id int PRIMARY KEY, purchase_order_id int, client text);
    CREATE TABLE staff (id int PRIMARY KEY, account_id int, name text, email text,
                        UNIQUE (name, account_id), UNIQUE (account_id, email));
    CREATE TABLE logins (id int PRIMARY KEY, subject text UNIQUE);
    CREATE TABLE seats (id int PRIMARY KEY, tenant_id int, login_id int REFERENCES logins);
    CREATE TABLE profiles (id int PRIMARY KEY, tenant_id int NOT NULL, login_id int UNIQUE REFERENCES logins);
    CREATE TABLE readings (id int PRIMARY KEY, device_id int, device_type text);
    CREATE TABLE expenses (id int PRIMARY KEY, user_id int NOT NULL REFERENCES users, kind_id int REFERENCES kinds);
    CREATE TABLE content_types (id int PRIMARY KEY, app_label text, model text, UNIQUE (app_label, model));
    CREATE TABLE votes (id int PRIMARY KEY, content_type_id int REFERENCES content_types, object_id int);
    CREATE TABLE reviews (id int PRIMARY KEY, author_type text, author_id text);
    CREATE FUNCTION touch(int, int) RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -$1';
    CREATE FUNCTION touch(int) RETURNS int LANGUAGE sql AS 'SELECT 1'";

const ACCESS: &str = "
    polymorphic: comments.subject_id by subject_type, attachments.record_id by record_type
    polymorphic: votes.object_id by content_type_id, reviews.author_id by author_type
    link: projects.id -> tasks.project_id, comments.subject_id
    link: posts.id -> comments.subject_id, votes.object_id
    link: posts.user_id -> users.id
    link: records.id -> attachments.record_id
    link: comments.subject_id -> projects.id, attachments.record_id
    link: files.id -> labels.item_id
    link: invoices (tenant_id, id) -> lines (tenant_id, invoice_id)
    link: rooms (building, number) -> desks (building, room)
    link: users.tenant_id -> invoices.tenant_id, imports.tenant_id
    link: events.id -> remarks.event_id
    link: assets.task_id -> assets.task_id
    link: lessons.id -> pupils.lesson_id
    link: skills.kind_id -> skills.kind_id
    link: tickets.thread_id -> tickets.thread_id
    link: staff.account_id -> staff.account_id
    link: logins.id -> seats.login_id, profiles.login_id";

const QUERIES: &str = "-- name: team_posts\nSELECT id FROM posts WHERE team = :auth_team;\n";

/// Release 5416902 accepted these. Each has the exemption that its refusal names.
const UNSAFE: &[(&str, &str)] = &[
    (
        "SELECT l.body FROM lines l JOIN invoices i ON i.id = l.invoice_id WHERE i.tenant_id = :auth_tenant",
        "lines",
    ),
    (
        "SELECT l.body FROM lines l JOIN invoices i ON i.id = l.invoice_id WHERE i.tenant_id = :auth_tenant AND :auth_is_admin",
        "lines",
    ),
    (
        "SELECT l.body FROM lines l JOIN invoices i ON i.id = l.invoice_id WHERE i.tenant_id = :auth_tenant AND i.id = :auth_invoice",
        "lines",
    ),
    (
        "SELECT id FROM parcels WHERE order_id IN (SELECT order_id FROM orders WHERE tenant_id = :auth_tenant)",
        "parcels",
    ),
    (
        "SELECT id FROM exports e WHERE tenant_id = :auth_tenant AND EXISTS (SELECT FROM imports WHERE external_id = e.external_id)",
        "imports",
    ),
    (
        "SELECT d.id FROM desks d WHERE d.room IN (SELECT number FROM rooms WHERE user_id = :auth_user)",
        "desks",
    ),
    (
        "SELECT s.user_id FROM shifts s JOIN holidays h ON h.day = s.day WHERE h.user_id = :auth_user",
        "shifts",
    ),
    (
        "SELECT id, (SELECT count(*) FROM tasks WHERE :auth_is_admin) AS total FROM projects WHERE tenant_id = :auth_tenant",
        "tasks",
    ),
    (
        "DELETE FROM desks WHERE building = :b AND room = :n AND EXISTS (SELECT FROM rooms WHERE building = :b AND user_id = :auth_user) AND EXISTS (SELECT FROM rooms WHERE number = :n AND user_id = :auth_user)",
        "desks",
    ),
    (
        "DELETE FROM tasks WHERE id = :id AND :auth_is_admin AND EXISTS (SELECT FROM projects WHERE tenant_id = :auth_tenant)",
        "tasks",
    ),
    (
        "DELETE FROM projects WHERE id = :a AND tenant_id = :auth_tenant AND :auth_is_admin; DELETE FROM tasks WHERE id = :b",
        "tasks",
    ),
    (
        "DELETE FROM users WHERE id = :a AND :auth_is_admin; UPDATE tasks SET project_id = :b WHERE id = :c AND user_id = :auth_user",
        "tasks.project_id",
    ),
    (
        "INSERT INTO projects SELECT :id, :auth_tenant WHERE :auth_is_admin ON CONFLICT (id) DO UPDATE SET body = 1",
        "projects",
    ),
    (
        "INSERT INTO projects VALUES (:id, :auth_tenant) ON CONFLICT (id) WHERE projects.tenant_id = :auth_tenant DO UPDATE SET body = 1",
        "projects",
    ),
    ("UPDATE visits SET tenant = :tenant WHERE id = :id AND user_id = :auth_user", "visits.tenant"),
    (
        "INSERT INTO lines SELECT :tenant, id, :id FROM invoices WHERE user_id = :auth_user",
        "lines.tenant_id",
    ),
    (
        "INSERT INTO desks SELECT :id, a.building, b.number, :auth_user FROM rooms a, rooms b WHERE a.user_id = :auth_user AND b.user_id = :auth_user",
        "desks.building",
    ),
    ("INSERT INTO tasks VALUES (:id, :project, :auth_user)", "tasks.project_id"),
    ("INSERT INTO events VALUES (:id, :at, :auth_tenant, :project)", "events.project_id"),
    (
        "UPDATE posts SET audience = :x WHERE id = :id AND user_id = :auth_user; UPDATE posts SET team = audience WHERE id = :id AND user_id = :auth_user",
        "posts.audience",
    ),
    (
        "UPDATE users SET nickname = :x WHERE id = :auth_user;\n-- name: second\nINSERT INTO posts (id, team) SELECT :id, :x FROM users WHERE id = :auth_user AND nickname = :x",
        "users.nickname",
    ),
    ("UPDATE cards SET data = :data WHERE id = :id AND user_id = :auth_user", "cards.data"),
    (
        "SELECT id FROM comments WHERE subject_id IN (SELECT id FROM projects WHERE tenant_id = :auth_tenant)",
        "comments",
    ),
    (
        "SELECT id FROM comments WHERE subject_type = :x AND subject_id IN (SELECT id FROM projects WHERE tenant_id = :auth_tenant)",
        "comments",
    ),
    (
        "SELECT p.body FROM comments c JOIN projects p ON p.id = c.subject_id WHERE c.user_id = :auth_user",
        "projects",
    ),
    ("SELECT touch(:auth_user), touch(:id)", ""),
    ("SELECT touch(:auth_user, touch(:id))", ""),
    (
        "SELECT id FROM attachments WHERE record_id IN (SELECT id FROM records WHERE user_id = :auth_user)",
        "attachments",
    ),
    (
        "DELETE FROM projects p USING labels l WHERE p.id::text = l.item_id AND l.user_id = :auth_user",
        "projects",
    ),
    (
        "UPDATE comments SET subject_type = :x WHERE id = :id AND user_id = :auth_user;\n-- name: second\nDELETE FROM projects p USING comments c WHERE c.subject_type = 'Project' AND p.id = c.subject_id AND c.user_id = :auth_user",
        "comments.subject_type",
    ),
    (
        "SELECT id, (SELECT count(*) FROM tasks WHERE :auth_is_admin) AS total FROM projects WHERE tenant_id = :auth_tenant OR :auth_is_staff",
        "tasks",
    ),
    (
        "DELETE FROM assets a USING kinds k, assets b WHERE a.kind_id = k.id AND k.id = b.kind_id AND b.tenant_id = :auth_tenant",
        "assets",
    ),
    (
        "SELECT id FROM lessons WHERE kind_id IN (SELECT kind_id FROM lessons WHERE school_id = :auth_school)",
        "lessons",
    ),
    (
        "SELECT id FROM lessons WHERE kind_id IN (SELECT kind_id FROM lessons WHERE school_id = :auth_school OR user_id = :auth_user)",
        "lessons",
    ),
    (
        "SELECT id FROM pupils WHERE kind_id IN (SELECT kind_id FROM lessons WHERE school_id = :auth_school)",
        "pupils",
    ),
    (
        "DELETE FROM lessons WHERE id = :id AND kind_id = :kind AND school_id = :auth_school; DELETE FROM pupils WHERE kind_id = :kind",
        "pupils",
    ),
    (
        "SELECT id FROM tickets WHERE kind_id IN (SELECT kind_id FROM tickets WHERE user_id = :auth_user)",
        "tickets",
    ),
    (
        "SELECT id FROM tickets WHERE batch_id IN (SELECT batch_id FROM tickets WHERE tenant_id = :auth_tenant)",
        "tickets",
    ),
    (
        "SELECT id FROM deliveries WHERE purchase_order_id IN (SELECT purchase_order_id FROM purchases WHERE client = :auth_client)",
        "deliveries",
    ),
    (
        "SELECT id FROM deliveries WHERE purchase_order_id IN (SELECT purchase_order_id FROM purchases WHERE user_id = :auth_user)",
        "deliveries",
    ),
    (
        "SELECT id FROM lessons WHERE kind_id IN (SELECT kind_id FROM lessons WHERE user_id = :auth_user)",
        "lessons",
    ),
    (
        "SELECT t.body FROM tasks t JOIN projects p ON p.id = t.body WHERE t.user_id = :auth_user",
        "projects",
    ),
    ("SELECT id FROM comments WHERE subject_id = :auth_user", "comments"),
    (
        "DELETE FROM comments c USING posts p WHERE c.subject_type = p.audience AND c.subject_id = p.id AND p.user_id = :auth_user",
        "comments",
    ),
    ("DELETE FROM comments WHERE subject_id = :auth_user AND subject_type = :x", "comments"),
    (
        "DELETE FROM comments WHERE subject_id = :auth_user AND subject_type = initcap(:x::text)",
        "comments",
    ),
    (
        "DELETE FROM votes WHERE object_id = :auth_user AND content_type_id = touch(:x::int)",
        "votes",
    ),
    (
        "SELECT id FROM comments WHERE (subject_type = 'Project' OR subject_type = 'Team') AND subject_id IN (SELECT id FROM projects WHERE tenant_id = :auth_tenant)",
        "comments",
    ),
    (
        "SELECT id FROM expenses WHERE kind_id IN (SELECT kind_id FROM assets WHERE tenant_id = :auth_tenant)",
        "expenses",
    ),
];

const SAFE: &[&str] = &[
    "SELECT a.id FROM attachments a WHERE EXISTS (SELECT FROM comments c WHERE c.subject_type = a.record_type AND c.subject_id = a.record_id AND c.user_id = :auth_user)",
    "SELECT id FROM readings WHERE device_id = :auth_device AND device_type = :x",
    "SELECT id FROM attachments WHERE record_id = :auth_sub::int AND record_type = 'User'",
    "SELECT id FROM comments WHERE subject_id = :auth_user AND subject_type = :auth_kind",
    "SELECT id FROM comments WHERE subject_id = :auth_user AND subject_type = 'User' OR subject_id = :auth_group AND subject_type = 'Group'",
    "SELECT l.body FROM lines l JOIN invoices i ON i.id = l.invoice_id AND i.tenant_id = l.tenant_id WHERE i.user_id = :auth_user",
    "SELECT i.id FROM invoices i JOIN users u ON u.tenant_id = i.tenant_id WHERE u.id = :auth_user",
    "SELECT i.id FROM imports i JOIN users u ON u.tenant_id = i.tenant_id WHERE u.id = :auth_user",
    "SELECT d.id FROM desks d JOIN rooms r ON r.building = d.building AND r.number = d.room WHERE r.user_id = :auth_user",
    "SELECT v.id FROM visits v WHERE tenant IN (SELECT tenant FROM sites WHERE tenant = :auth_tenant)",
    "SELECT r.id FROM remarks r WHERE r.event_id IN (SELECT id FROM events WHERE tenant_id = :auth_tenant)",
    "SELECT id, (SELECT count(*) FROM tasks WHERE :auth_is_admin) AS total FROM projects WHERE :auth_is_admin",
    "DELETE FROM desks WHERE building = :b AND room = :n; DELETE FROM rooms WHERE building = :b AND number = :n AND user_id = :auth_user",
    "DELETE FROM projects WHERE id = :a AND :auth_is_admin; DELETE FROM tasks WHERE id = :b",
    "UPDATE projects SET body = 1 WHERE id = :a AND :auth_is_admin; INSERT INTO tasks VALUES (:b, :a, :auth_user)",
    "DELETE FROM projects WHERE id = :a AND (tenant_id = :auth_tenant AND :auth_is_admin OR :auth_is_staff)",
    "UPDATE visits SET site_number = :n WHERE id = :id AND tenant = :auth_tenant",
    "INSERT INTO lines VALUES (:auth_tenant, :invoice, :id)",
    "INSERT INTO lines SELECT tenant_id, :invoice, :id FROM users WHERE id = :auth_user",
    "INSERT INTO desks SELECT :id, building, number, :auth_user FROM rooms WHERE user_id = :auth_user",
    "UPDATE posts SET is_open = :x WHERE id = :id AND user_id = :auth_user; UPDATE posts SET team = CASE WHEN is_open THEN :auth_team END WHERE id = :id AND user_id = :auth_user",
    "SELECT id FROM comments WHERE subject_type = 'Project' AND subject_id IN (SELECT id FROM projects WHERE tenant_id = :auth_tenant)",
    "SELECT p.body FROM comments c LEFT JOIN projects p ON p.id = c.subject_id AND c.subject_type = 'Project' WHERE c.user_id = :auth_user",
    "SELECT touch(:auth_user), touch(:auth_tenant)",
    "SELECT touch(:auth_user, negate(:id) + touch(:auth_user, :id) + touch(1))",
    "DELETE FROM labels l USING files f WHERE f.id::text = l.item_id AND f.user_id = :auth_user",
    "SELECT id, (SELECT count(*) FROM tasks WHERE project_id = projects.id) AS total FROM projects WHERE tenant_id = :auth_tenant OR :auth_is_staff",
    "SELECT id, (SELECT count(*) FROM users WHERE tenant_id = :auth_tenant OR :auth_is_staff) AS total FROM projects WHERE tenant_id = :auth_tenant OR :auth_is_staff",
    "SELECT id FROM assets WHERE task_id IN (SELECT task_id FROM assets WHERE tenant_id = :auth_tenant)",
    "SELECT id FROM kinds WHERE id IN (SELECT kind_id FROM assets WHERE tenant_id = :auth_tenant)",
    "SELECT id FROM pupils WHERE lesson_id IN (SELECT id FROM lessons WHERE school_id = :auth_school)",
    "SELECT tutor_id FROM skills WHERE kind_id IN (SELECT kind_id FROM skills WHERE tutor_id = :auth_tutor)",
    "SELECT id FROM tickets WHERE thread_id IN (SELECT thread_id FROM tickets WHERE tenant_id = :auth_tenant)",
    "SELECT id FROM staff WHERE account_id IN (SELECT account_id FROM staff WHERE id = :auth_user)",
    "SELECT id FROM seats WHERE login_id IN (SELECT id FROM logins WHERE subject = :auth_sub) AND EXISTS (SELECT FROM projects WHERE tenant_id = :auth_tenant)",
    "SELECT s.id, p.id AS profile FROM seats s JOIN logins l ON l.id = s.login_id LEFT JOIN profiles p ON p.login_id = l.id WHERE s.tenant_id = :auth_tenant",
];

async fn create_client_and_schema() -> (tokio_postgres::Client, Schema) {
    let client = create_database(&format!("{}\n{SCHEMA}", include_str!("tenants.sql"))).await;
    let schema = declare_access(&load_schema(&client).await.unwrap(), ACCESS);
    (client, schema)
}

async fn create_schema() -> Schema {
    create_client_and_schema().await.1
}

fn compile_case(schema: &Schema, annotations: &str, sql: &str) -> muster_catalog::Compilation {
    let text = format!("-- name: subject\n{annotations}\n{sql}");
    match sql.starts_with("SELECT") && !sql.contains("touch") {
        true => compile(schema, &format!("{QUERIES}{text}"), ""),
        false => compile(schema, QUERIES, &text),
    }
}

fn format_exemption(name: &str) -> String {
    if name.is_empty() { "-- access: public".into() } else { format!("-- unrestricted: {name}") }
}

fn find_suspensions(schema: &Schema, catalog: &Catalog) -> Vec<String> {
    let queries = catalog.queries.iter().map(|plan| plan.id);
    let ids = BTreeSet::from_iter(queries.chain(catalog.mutations.iter().map(|plan| plan.id)));
    find_unsafe_definitions(schema, catalog, &ids).into_iter().map(|(_, reason)| reason).collect()
}

#[tokio::test]
async fn unproved_restrictions_are_refused_and_suspended_if_deployed() {
    let (client, schema) = create_client_and_schema().await;
    for (sql, name) in UNSAFE {
        let compilation =
            compile_with_answers(&client, &schema, || compile_case(&schema, "", sql)).await;
        let is_named = |fix: &str| fix.contains(&format!("\"{}\"", format_exemption(name)));
        let diagnostics = &compilation.diagnostics;
        assert!(
            diagnostics.iter().any(|diagnostic| is_named(&diagnostic.fix)),
            "{sql}\n{diagnostics:?}"
        );
        // A catalog has no annotations, so this is the one that the earlier release stored.
        let catalog = expect_catalog(compile_case(&schema, "-- access: public", sql), sql);
        assert!(!find_suspensions(&schema, &catalog).is_empty(), "{sql} is still served");
    }
}

#[tokio::test]
async fn refusal_of_a_polymorphic_reference_names_a_rewrite_that_compiles() {
    let schema = create_schema().await;
    for (sql, type_name, condition) in [
        (
            "SELECT id FROM reviews WHERE author_id = :auth_sub",
            "author_type",
            "author_type = 'User'",
        ),
        (
            "SELECT v.id FROM votes v JOIN content_types t ON t.id = content_type_id JOIN posts p ON p.id = object_id WHERE p.user_id = :auth_user AND t.model = 'post'",
            "content_type_id",
            "t.app_label = 'blog'",
        ),
    ] {
        let diagnostics = compile_case(&schema, "", sql).diagnostics;
        let expected = format!("equate {type_name} with a constant");
        assert!(
            diagnostics.iter().any(|diagnostic| diagnostic.fix.contains(&expected)),
            "{diagnostics:?}"
        );
        expect_catalog(compile_case(&schema, "", &format!("{sql} AND {condition}")), sql);
    }
}

#[tokio::test]
async fn proved_and_annotated_definitions_stay_served() {
    let schema = create_schema().await;
    let annotated = [
        (
            "-- unrestricted: posts.team",
            "UPDATE posts SET team = :x WHERE id = :id AND user_id = :auth_user",
        ),
        (
            "-- unrestricted: projects\n-- keys: all",
            "SELECT t.body FROM tasks t JOIN projects p ON p.id = t.id WHERE t.user_id = :auth_user",
        ),
        ("-- access: public", "SELECT id, :auth_user AS viewer FROM tasks"),
        (
            "-- rows: at least one",
            "DELETE FROM tasks WHERE project_id = :a AND user_id = :auth_user; DELETE FROM projects WHERE id = :a",
        ),
    ];
    for (annotations, sql) in SAFE.iter().map(|sql| ("", *sql)).chain(annotated) {
        let catalog = expect_catalog(compile_case(&schema, annotations, sql), sql);
        assert_eq!(find_suspensions(&schema, &catalog), [""; 0], "{sql}");
    }
}

#[tokio::test]
async fn deployed_queries_are_suspended_exactly_if_they_now_need_declared_inputs() {
    let schema = create_schema().await;
    let nickname = "(SELECT nickname FROM users WHERE id = posts.user_id)";
    for (value, needs_inputs) in [
        (format!("coalesce({nickname}, audience)"), true),
        (format!("coalesce(audience, {nickname})"), true),
        (format!("audience, coalesce({nickname}, audience)"), false),
        (format!("coalesce({nickname}, 'none')"), false),
        ("ARRAY(SELECT nickname FROM users WHERE id = :auth_user)".into(), true),
        ("ARRAY(SELECT nickname FROM users WHERE id = posts.user_id)".into(), false),
        ("(SELECT count(*) FROM users WHERE id = :auth_user)".into(), false),
        ("now()".into(), false),
    ] {
        let sql = format!("SELECT id, {value} AS value FROM posts WHERE team = :auth_team");
        assert_eq!(compile_case(&schema, "", &sql).catalog.is_none(), needs_inputs, "{sql}");
        let catalog = expect_catalog(compile_case(&schema, "-- inputs: all", &sql), &sql);
        assert_eq!(!find_suspensions(&schema, &catalog).is_empty(), needs_inputs, "{sql}");
    }
}
