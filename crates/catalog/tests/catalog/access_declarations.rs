//! What each line of `access.conf` grants, and how the file is read.

use std::collections::BTreeSet;

use muster_catalog::fixtures::{
    WICKLOW_ACCESS, WICKLOW_MUTATIONS_SQL, WICKLOW_QUERIES_SQL, get_wicklow_schema,
};
use muster_catalog::{
    AccessDeclarations, Schema, Severity, check_application, compile,
    find_newly_refused_definitions, load_schema,
};

use crate::support::{
    compile_definition, compile_with_answers, create_database, declare_access, expect_catalog,
};

const SCHEMA: &str = "
    CREATE TABLE schools (id int PRIMARY KEY);
    CREATE TABLE users (id int PRIMARY KEY, school_id int REFERENCES schools);
    CREATE TABLE categories (id int PRIMARY KEY, editor_id int REFERENCES users);
    CREATE TABLE school_categories (
        school_id int REFERENCES schools, category_id int REFERENCES categories, PRIMARY KEY (school_id, category_id));
    CREATE TABLE jobs (
        id int PRIMARY KEY, school_id int REFERENCES schools, user_id int REFERENCES users,
        created_by int REFERENCES users, category_id int REFERENCES categories, title text);
    CREATE TABLE tasks (id int PRIMARY KEY, job_id int REFERENCES jobs);
    CREATE TABLE photos (id int PRIMARY KEY, task_id int REFERENCES tasks);
    CREATE TABLE templates (id int PRIMARY KEY, school_id int REFERENCES schools, title text);
    CREATE TABLE items (id int PRIMARY KEY, template_id int REFERENCES templates, user_id int, label text);
    CREATE TABLE checklists (id int PRIMARY KEY, school_id int, template_id int REFERENCES templates);
    CREATE TABLE answers (id serial PRIMARY KEY, checklist_id int REFERENCES checklists, label text);
    CREATE SCHEMA \"Sales\";
    CREATE TABLE \"Sales\".\"Order\" (job_id int, \"Line\" int, PRIMARY KEY (job_id, \"Line\"));";

async fn create_schema() -> Schema {
    load_schema(&create_database(SCHEMA).await).await.unwrap()
}

#[tokio::test]
async fn join_to_other_rows_than_a_parent_needs_the_link_that_its_refusal_names() {
    let client = create_database(SCHEMA).await;
    let schema = load_schema(&client).await.unwrap();
    for (sql, line) in [
        (
            "SELECT id FROM jobs WHERE category_id IN (SELECT category_id FROM school_categories WHERE school_id = :auth_school)",
            "link: school_categories.category_id -> jobs.category_id",
        ),
        (
            "SELECT id FROM jobs WHERE category_id IN (SELECT category_id FROM jobs WHERE user_id = :auth_user)",
            "link: jobs.category_id -> jobs.category_id",
        ),
        (
            "SELECT j.id FROM jobs j JOIN users u ON u.id = j.created_by WHERE u.school_id = :auth_school",
            "link: users.id -> jobs.created_by",
        ),
        (
            "DELETE FROM tasks WHERE id = :id AND job_id = :job; DELETE FROM jobs WHERE id = :job AND user_id = :auth_user",
            "link: jobs.id -> tasks.job_id",
        ),
        (
            "SELECT o.job_id FROM \"Sales\".\"Order\" o JOIN jobs j ON j.id = o.job_id WHERE j.user_id = :auth_user",
            "link: jobs.id -> \"Sales\".\"Order\".job_id",
        ),
    ] {
        let refusal =
            compile_with_answers(&client, &schema, || compile_definition(&schema, sql)).await;
        assert!(refusal.catalog.is_none(), "{sql}");
        assert_eq!(Vec::from_iter(refusal.missing_declarations), [line], "{sql}");
        let declared = declare_access(&schema, line);
        let catalog = expect_catalog(compile_definition(&declared, sql), sql);

        let queries = catalog.queries.iter().map(|plan| plan.id);
        let ids = BTreeSet::from_iter(queries.chain(catalog.mutations.iter().map(|plan| plan.id)));
        let find_refusals = |schema| {
            find_newly_refused_definitions(schema, &AccessDeclarations::allow_all(), &catalog, &ids)
        };
        assert_eq!(find_refusals(&schema).len(), 1, "{sql}");
        assert_eq!(find_refusals(&declared), [], "{sql}");
    }
    let sql = "SELECT j.id FROM jobs j JOIN categories c ON c.id = j.category_id WHERE j.user_id = :auth_user";
    expect_catalog(compile_definition(&schema, sql), sql);
}

#[tokio::test]
async fn link_holds_in_one_direction() {
    let schema = declare_access(&create_schema().await, "link: users.school_id -> jobs.school_id");
    let sql =
        "SELECT j.id FROM jobs j JOIN users u ON u.school_id = j.school_id WHERE u.id = :auth_user";
    expect_catalog(compile_definition(&schema, sql), sql);
    let sql = "SELECT u.id FROM users u WHERE school_id IN (SELECT school_id FROM jobs WHERE user_id = :auth_user)";
    assert!(compile_definition(&schema, sql).catalog.is_none());
}

#[tokio::test]
async fn one_claim_does_not_identify_rows_of_two_tables() {
    let schema = create_schema().await;
    let compile_with = |column: &str| {
        let queries = format!(
            "-- name: first\nSELECT id FROM users WHERE school_id = :auth_school;
             -- name: second\nSELECT id FROM jobs WHERE {column} = :auth_school"
        );
        compile(&schema, &queries, "")
    };
    expect_catalog(compile_with("school_id"), "school_id");
    let diagnostics = compile_with("category_id").diagnostics;
    let error = diagnostics.iter().find(|it| it.severity == Severity::Error).unwrap();
    assert_eq!(
        (error.line, &*error.message),
        (
            3,
            "the claim school is compared with jobs.category_id, a value of categories.id, and with users.school_id, a value of schools.id"
        )
    );
}

#[tokio::test]
async fn public_rows_can_be_read_and_referred_to_but_not_changed() {
    let client = create_database(SCHEMA).await;
    let undeclared = declare_access(
        &load_schema(&client).await.unwrap(),
        "link: templates.id -> items.template_id",
    );
    let text = "public: categories, templates where school_id is null\nlink: templates.id -> items.template_id";
    let schema = declare_access(&undeclared, text);
    let expand = |sql: &str| {
        sql.replace("TEMPLATE", "templates WHERE id = :template AND VISIBLE")
            .replace("VISIBLE", "(school_id = :auth_school OR school_id IS NULL)")
    };
    for sql in [
        "SELECT id FROM categories",
        "SELECT id FROM templates WHERE VISIBLE",
        "SELECT id FROM items WHERE template_id IN (SELECT id FROM TEMPLATE)",
        "SELECT j.id, t.id AS other FROM jobs j LEFT JOIN templates t ON t.title = j.title AND t.id = j.id AND t.school_id IS NULL WHERE j.user_id = :auth_user",
        "UPDATE jobs SET category_id = :category WHERE id = :id AND user_id = :auth_user",
        "INSERT INTO checklists SELECT :id, :auth_school, id FROM TEMPLATE;
         INSERT INTO answers (checklist_id, label) SELECT :id, label FROM items WHERE template_id = :template",
    ] {
        expect_catalog(compile_definition(&schema, &expand(sql)), sql);
        assert!(compile_definition(&undeclared, &expand(sql)).catalog.is_none(), "{sql}");
    }
    for sql in [
        "SELECT id FROM templates",
        "SELECT id FROM templates WHERE title IS NULL",
        "SELECT c.id, u.id AS editor FROM categories c JOIN users u ON u.id = c.editor_id",
        "SELECT j.id FROM jobs j JOIN categories c ON c.id = j.category_id JOIN users u ON u.id = c.editor_id WHERE j.user_id = :auth_user",
        "SELECT j.id FROM jobs j LEFT JOIN templates t ON t.id = j.id WHERE j.user_id = :auth_user AND t.school_id IS NULL",
        "DELETE FROM categories WHERE id = :id",
        "DELETE FROM categories WHERE id IN (SELECT category_id FROM jobs WHERE user_id = :auth_user)",
        "DELETE FROM TEMPLATE",
        "DELETE FROM items WHERE template_id IN (SELECT id FROM TEMPLATE)",
        "INSERT INTO items SELECT :id, id, :auth_user FROM TEMPLATE",
        "INSERT INTO items SELECT :id, :template, :auth_user FROM TEMPLATE",
        "INSERT INTO checklists VALUES (:id, :auth_school, :template)",
        "INSERT INTO jobs (id, user_id, created_by) SELECT :id, :auth_user, editor_id FROM categories WHERE id = :category",
    ] {
        let diagnostics =
            compile_with_answers(&client, &schema, || compile_definition(&schema, &expand(sql)))
                .await
                .diagnostics;
        assert!(
            diagnostics.iter().any(|it| it.message.contains("no claim")),
            "{sql}\n{diagnostics:?}"
        );
    }
    // Whoever could name any category would reach its jobs.
    let schema =
        declare_access(&schema, "public: categories\nlink: categories.id -> jobs.category_id");
    let sql =
        "INSERT INTO school_categories SELECT :auth_school, id FROM categories WHERE id = :id";
    assert!(compile_definition(&schema, sql).catalog.is_none());
}

#[tokio::test]
async fn only_a_declared_table_sends_rows_after_a_limit() {
    let undeclared = create_schema().await;
    let declared = declare_access(&undeclared, "spare rows: jobs");
    let rows = "FROM jobs WHERE school_id = :auth_school";
    for sql in [
        format!("SELECT id {rows} ORDER BY id LIMIT 3"),
        format!(
            "-- keys: jobs\nSELECT id, (SELECT count(*) FROM jobs j WHERE j.id = jobs.id) AS other {rows} ORDER BY id LIMIT 3"
        ),
    ] {
        let compilation = compile_definition(&undeclared, &sql);
        assert_eq!(
            Vec::from_iter(&compilation.missing_declarations),
            ["spare rows: jobs"],
            "{compilation:?}"
        );
        assert!(
            compilation.diagnostics.iter().any(|it| it.message.contains("no row after the LIMIT"))
        );
        let plan = &expect_catalog(compilation, &sql).queries[0];
        assert_eq!((plan.get_window_size(), plan.extend_window(1)), (Some(3), None), "{sql}");
        let plan = &expect_catalog(compile_definition(&declared, &sql), &sql).queries[0];
        assert!(plan.get_window_size() > Some(3), "{sql}");

        let ranking = compile_definition(&declared, &format!("-- spare rows: 0\n{sql}"));
        assert_eq!(expect_catalog(ranking, &sql).queries[0].get_window_size(), Some(3));
    }
    // A device gets every group of a count.
    let sql = format!("SELECT title, count(*) {rows} GROUP BY title ORDER BY 2 DESC, 1 LIMIT 3");
    assert!(compile_definition(&undeclared, &sql).catalog.is_none());
    expect_catalog(compile_definition(&declared, &sql), &sql);
}

#[tokio::test]
async fn declared_role_applies_its_policies_to_queries_and_mutations() {
    let sql = "CREATE ROLE declared_reader;
        CREATE TABLE posts (id int PRIMARY KEY, author text);
        ALTER TABLE posts ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own_posts ON posts USING (author = current_setting('request.jwt.claim.sub'));
        GRANT ALL ON posts TO declared_reader";
    let undeclared = load_schema(&create_database(sql).await).await.unwrap();
    let declared = declare_access(&undeclared, "policies of: declared_reader");
    for sql in ["SELECT id FROM posts", "DELETE FROM posts WHERE id = :id"] {
        assert!(compile_definition(&undeclared, sql).catalog.is_none(), "{sql}");
        let annotated =
            compile_definition(&undeclared, &format!("-- policies of: declared_reader\n{sql}"));
        assert_eq!(
            expect_catalog(compile_definition(&declared, sql), sql),
            expect_catalog(annotated, sql)
        );
    }
}

#[test]
fn file_reads_the_same_as_people_save_it() {
    let schema = get_wicklow_schema();
    let text = format!(
        "{WICKLOW_ACCESS}public: parts, jobs where technician_id is null\npolymorphic: notes.job_id by body\npolicies of: member\n"
    );
    let expected = AccessDeclarations::parse(&schema, &text).unwrap();
    for variant in [
        text.replace('\n', "\r\n"),
        text.replace('\n', "\r"),
        text.replace('\n', " \n\n\t\n  "),
        text.replace(' ', " \t").replace(':', " :"),
        text.replace(" -> ", "->").replace(", ", ","),
        text.to_uppercase(),
        text.replace('\n', " # it's \"reviewed\n"),
        text.replace(' ', "\u{a0}"),
        text.trim_end().to_owned(),
        format!("\u{feff}{text}"),
    ] {
        assert_eq!(
            AccessDeclarations::parse(&schema, &variant).as_ref(),
            Ok(&expected),
            "{variant:?}"
        );
    }
    let compilation = compile(
        &declare_access(&schema, WICKLOW_ACCESS),
        WICKLOW_QUERIES_SQL,
        WICKLOW_MUTATIONS_SQL,
    );
    assert_eq!(compilation.diagnostics, []);
}

#[test]
fn each_invalid_line_is_reported_with_its_number() {
    let cases = [
        ("links: jobs.id -> notes.job_id", "is not a declaration"),
        ("jobs.id -> notes.job_id", "is not a declaration"),
        ("link:", "is not a value for \"link:\""),
        ("link: jobs.id = notes.job_id", "is not a value"),
        ("link: id -> notes.job_id", "is not a value"),
        ("link: jobs (id, depot_id) -> notes.job_id", "is not a value"),
        ("link: jobs.id -> notes.job", "public.notes has no column \"job\""),
        ("link: all, jobs", "is not a value"),
        ("spare rows: job", "the table \"job\" does not exist"),
        ("spare rows: jobs notes", "is not a value"),
        ("spare rows: \"jobs", "is not a value"),
        ("public: jobs where technician_id = 1", "is not a value"),
        ("public: jobs where technician_id is not null", "is not a value"),
        ("polymorphic: notes.job_id", "is not a value"),
        ("policies of: other", "an earlier line has"),
    ];
    let text =
        format!("\u{feff}policies of: member\r\n\r\n{}", cases.map(|case| case.0).join("\r\n"));
    let errors = AccessDeclarations::parse(&get_wicklow_schema(), &text).unwrap_err();
    assert_eq!(errors.len(), cases.len(), "{errors:?}");
    for (index, (error, (_, message))) in errors.iter().zip(cases).enumerate() {
        let text = error.to_string();
        assert!(
            text.starts_with(&format!("access.conf:{}: error:", index + 3))
                && text.contains(message),
            "{text}"
        );
    }
}

#[tokio::test]
async fn check_lists_every_link_of_a_chain_at_once() {
    let (client, directory) = (create_database(SCHEMA).await, tempfile::tempdir().unwrap());
    let write_file =
        |name: &str, text: &str| std::fs::write(directory.path().join(name), text).unwrap();
    write_file(
        "queries.sql",
        "-- name: my_photos\nSELECT p.id FROM photos p JOIN tasks t ON t.id = p.task_id
         JOIN jobs j ON j.id = t.job_id WHERE j.user_id = :auth_user ORDER BY p.id LIMIT 5",
    );
    write_file("mutations.sql", "");
    let refusal = check_application(&client, directory.path()).await.unwrap();
    let lines = Vec::from_iter(refusal.missing_declarations);
    assert_eq!(
        lines,
        ["link: jobs.id -> tasks.job_id", "link: tasks.id -> photos.task_id", "spare rows: photos"]
    );
    assert!(refusal.catalog.is_none());

    write_file("access.conf", &lines.join("\n"));
    let compilation = check_application(&client, directory.path()).await.unwrap();
    assert!(compilation.catalog.is_some() && compilation.missing_declarations.is_empty());

    write_file("access.conf", "\nlink: jobs.id");
    let refusal = check_application(&client, directory.path()).await.unwrap();
    let error = &refusal.diagnostics[0];
    assert_eq!((&error.file, error.line), (&directory.path().join("access.conf"), 2));
    assert!(refusal.catalog.is_none());
}
