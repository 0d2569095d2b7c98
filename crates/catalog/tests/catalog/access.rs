//! Which definitions a claim restricts.

use muster_catalog::fixtures::{WICKLOW_ACCESS, WICKLOW_SCHEMA_SQL, get_wicklow_schema};
use muster_catalog::{Compilation, Schema, compile, load_schema};

use crate::support::{
    compile_definition, compile_public, compile_with_answers, create_database, declare_access,
    expect_catalog,
};

const RESTRICTED: &[&str] = &[
    "JOBS technician_id = :auth_id OR (created_by_id = :auth_id AND priority = 1)",
    "JOBS depot_id = ANY (:auth_depots)",
    "JOBS :auth_skill = ANY (required_skills)",
    "JOBS required_skills && :auth_skills",
    "JOBS required_skills @> ARRAY[CAST(:auth_skill AS text)]",
    "JOBS technician_id = :auth_id OR :auth_role = 'dispatcher' OR :auth_is_admin",
    "JOBS depot_id IN (SELECT depot_id FROM technicians WHERE id = :auth_id)",
    "JOBS site_id = :site AND EXISTS (SELECT FROM sites WHERE id = :site AND region_id = :auth_region)",
    "JOBS technician_id = :auth_id AND NOT EXISTS (SELECT FROM notes WHERE job_id = jobs.id)",
    "JOBS technician_id = :auth_id OR id IN (SELECT job_id FROM notes WHERE author_id = :auth_id)",
    "JOBS :auth_is_admin AND EXISTS (SELECT FROM sites WHERE id = :site)",
    "SELECT j.id FROM jobs j JOIN sites s ON s.id = j.site_id WHERE s.region_id = :auth_region",
    "SELECT j.id, d.name FROM jobs j LEFT JOIN sites s ON s.id = j.site_id LEFT JOIN depots d ON d.id = s.depot_id WHERE j.depot_id = :auth_depot",
    "UPDATE jobs SET title = '' WHERE id = :id AND depot_id = (SELECT depot_id FROM technicians WHERE id = :auth_id)",
    "UPDATE jobs SET title = (SELECT min(label) FROM job_tasks WHERE job_id = :id) WHERE id = :id AND depot_id = :auth_depot",
    "UPDATE jobs SET site_id = s.id FROM sites s WHERE jobs.id = :id AND jobs.depot_id = :auth_depot AND s.id = :site AND s.depot_id = :auth_depot",
    "UPDATE jobs SET asset_id = :asset WHERE id = :id AND depot_id = :auth_depot AND (CAST(:asset AS bigint) IS NULL OR EXISTS (SELECT FROM assets WHERE id = :asset AND region_id = :auth_region))",
    "UPDATE jobs SET asset_id = NULL, technician_id = CASE WHEN :keep THEN technician_id END WHERE id = :id AND depot_id = :auth_depot",
    "UPDATE jobs SET site_id = :site WHERE id = :id AND :auth_role = 'dispatcher'",
    "INSERT INTO job_tasks (id, job_id, completed_at) SELECT :id, :job, now() FROM jobs WHERE id = :job AND depot_id = :auth_depot",
    "INSERT INTO notes (id, author_id, job_id) VALUES (:id, :auth_id, (SELECT id FROM jobs WHERE id = :job AND depot_id = :auth_depot))",
    "INSERT INTO sites (id, region_id, depot_id) VALUES (:id, :auth_region, :depot)",
    "INSERT INTO jobs (id, technician_id) VALUES (:job, :auth_id); INSERT INTO job_tasks (id, job_id) VALUES (:task, :job); UPDATE jobs SET title = '' WHERE id = :job",
    "DELETE FROM job_tasks WHERE id = :task AND job_id = :job; DELETE FROM jobs WHERE id = :job AND depot_id = :auth_depot",
];

/// Each with the table or column that its refusal names.
const UNRESTRICTED: &[(&str, &str)] = &[
    ("JOBS technician_id = :technician_id", "jobs"),
    ("JOBS CAST(:x AS jsonb) ->> 'a' = :auth_name AND title = :x ->> 'b'", "jobs"),
    (
        "UPDATE jobs SET asset_id = asset_id + 1 WHERE id = :id AND depot_id = :auth_depot",
        "jobs.asset_id",
    ),
    ("JOBS technician_id = :auth_id OR priority = 1", "jobs"),
    ("JOBS technician_id IN (:auth_id, :other_id)", "jobs"),
    ("JOBS technician_id <> :auth_id", "jobs"),
    ("JOBS technician_id >= :auth_id", "jobs"),
    ("JOBS NOT technician_id = :auth_id", "jobs"),
    ("JOBS (technician_id = :auth_id) IS NULL", "jobs"),
    ("JOBS technician_id = :auth_id + CAST(:offset AS bigint)", "jobs"),
    ("JOBS technician_id = coalesce(:other_id, CAST(:auth_id AS bigint))", "jobs"),
    ("JOBS :auth_id = :other_id", "jobs"),
    ("JOBS :auth_id IS NOT NULL AND :auth_id <> 0", "jobs"),
    ("JOBS depot_id = ALL (:auth_depots)", "jobs"),
    ("JOBS required_skills <@ :auth_skills", "jobs"),
    ("JOBS :auth_id = ANY (CAST(:ids AS bigint[])) AND technician_id = ANY (:ids)", "jobs"),
    ("JOBS EXISTS (SELECT FROM technicians WHERE id = :auth_id)", "jobs"),
    ("JOBS NOT EXISTS (SELECT FROM notes WHERE job_id = jobs.id AND author_id = :auth_id)", "jobs"),
    ("JOBS id IN (SELECT job_id FROM notes WHERE author_id = :auth_id OR revision = 1)", "jobs"),
    ("JOBS priority = 1 OR id IN (SELECT job_id FROM notes WHERE author_id = :auth_id)", "jobs"),
    ("JOBS status IN (SELECT status FROM jobs WHERE technician_id = :auth_id)", "jobs"),
    ("JOBS priority IN (SELECT priority FROM jobs WHERE technician_id = :auth_id)", "jobs"),
    ("JOBS title IN (SELECT body FROM notes WHERE author_id = :auth_id)", "jobs"),
    ("JOBS CAST(:other_id AS bigint) IS NULL OR technician_id = :auth_id", "jobs"),
    (
        "SELECT j.id FROM jobs j LEFT JOIN sites s ON s.id = j.site_id AND s.region_id = :auth_region",
        "jobs",
    ),
    ("SELECT id, :auth_id AS viewer FROM jobs", "jobs"),
    // A condition on another table tells a device about that table's rows.
    (
        "JOBS technician_id = :auth_id AND EXISTS (SELECT FROM technicians WHERE id = :other AND hourly_cost > :cost)",
        "technicians",
    ),
    (
        "JOBS technician_id = :auth_id AND NOT EXISTS (SELECT FROM notes WHERE job_id = :job)",
        "notes",
    ),
    (
        "JOBS technician_id = :auth_id AND :auth_is_lead AND EXISTS (SELECT FROM sites WHERE id = :site)",
        "sites",
    ),
    ("UPDATE jobs SET technician_id = :auth_id WHERE id = :id", "jobs"),
    (
        "UPDATE jobs SET title = '' FROM technicians t WHERE jobs.id = :id AND t.id = :auth_id",
        "jobs",
    ),
    (
        "DELETE FROM jobs WHERE id = :id AND EXISTS (SELECT count(*) FROM notes WHERE job_id = :id AND author_id = :auth_id)",
        "jobs",
    ),
    (
        "INSERT INTO job_tasks (id, job_id, step_number) SELECT :id, :job, count(*) FROM jobs WHERE id = :job AND depot_id = :auth_depot",
        "job_tasks",
    ),
    (
        "INSERT INTO job_tasks (id, job_id) SELECT :id, :job FROM jobs WHERE id = :job AND depot_id = :auth_depot ORDER BY count(*)",
        "job_tasks",
    ),
    // Reads of a mutation.
    (
        "INSERT INTO jobs (id, technician_id, title) SELECT :id, :auth_id, title FROM jobs WHERE id = :source_id",
        "jobs",
    ),
    (
        "UPDATE notes SET body = j.title FROM jobs j WHERE notes.id = :id AND author_id = :auth_id AND j.id = :job",
        "jobs",
    ),
    (
        "UPDATE notes SET body = (SELECT title FROM jobs WHERE id = :job) WHERE id = :id AND author_id = :auth_id",
        "jobs",
    ),
    (
        "UPDATE notes SET photo_keys = ARRAY(SELECT title FROM jobs) WHERE id = :id AND author_id = :auth_id",
        "jobs",
    ),
    (
        "UPDATE notes SET body = (SELECT name FROM sites UNION SELECT '' LIMIT 1) WHERE id = :id AND author_id = :auth_id",
        "sites",
    ),
    (
        "DELETE FROM notes USING parts WHERE notes.id = :id AND author_id = :auth_id AND parts.id = :part AND supplier_cost > :cost",
        "parts",
    ),
    // One statement does not restrict an unrelated one, or one that makes its own condition true.
    (
        "DELETE FROM notes WHERE id = :note AND author_id = :auth_id; DELETE FROM jobs WHERE id = :job",
        "jobs",
    ),
    (
        "INSERT INTO notes (id, author_id) VALUES (:job, :auth_id); UPDATE jobs SET title = '' WHERE id = :job",
        "jobs",
    ),
    (
        "DELETE FROM jobs WHERE id = :job; INSERT INTO jobs (id, technician_id) VALUES (:job, :auth_id)",
        "jobs",
    ),
    (
        "UPDATE jobs SET technician_id = :auth_id WHERE id = :job; DELETE FROM notes WHERE id = :note AND author_id = :auth_id; UPDATE jobs SET title = '' WHERE id = :job AND technician_id = :auth_id",
        "jobs",
    ),
    // Parents.
    ("INSERT INTO notes (id, author_id, job_id) VALUES (:id, :auth_id, :job)", "notes.job_id"),
    (
        "INSERT INTO notes (id, author_id, job_id) SELECT :id, :auth_id, :job WHERE :auth_is_lead",
        "notes.job_id",
    ),
    (
        "INSERT INTO notes (id, author_id, job_id) VALUES (:id, :auth_id, CAST(md5(CAST(:job AS text)) AS uuid))",
        "notes.job_id",
    ),
    (
        "INSERT INTO sites (id, region_id, depot_id, name) VALUES (:id, :region, :depot, :auth_name)",
        "sites.region_id",
    ),
    (
        "INSERT INTO notes (id, author_id) VALUES (:id, :auth_id); INSERT INTO job_tasks (id, job_id) VALUES (:task, :id)",
        "job_tasks.job_id",
    ),
    (
        "UPDATE notes SET job_id = coalesce(:job, job_id) WHERE id = :id AND author_id = :auth_id",
        "notes.job_id",
    ),
    ("UPDATE technicians SET depot_id = :depot WHERE id = :auth_id", "technicians.depot_id"),
];

/// No foreign keys, so only the definitions show which column refers to which.
const TENANT_SCHEMA: &str = "
    CREATE TABLE jobs (id int PRIMARY KEY, technician_id int, title text, status text);
    CREATE TABLE job_closures (job_id int PRIMARY KEY, technician_id int);
    CREATE TABLE projects (id int PRIMARY KEY, tenant_id int, name text);
    CREATE TABLE tasks (id int PRIMARY KEY, tenant_id int, project_id int, author_id int);
    CREATE TABLE members (team_id int, user_id int, PRIMARY KEY (user_id, team_id));
    CREATE TABLE documents (id int PRIMARY KEY, team_id int);
    CREATE TABLE drafts (id int PRIMARY KEY, tenant_id int, project_id int);
    CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE);
    CREATE TABLE invitations (id int PRIMARY KEY, email text);";
const TENANT_LINKS: &str = "
    link: tasks.project_id -> projects.id
    link: projects.id -> tasks.project_id
    link: job_closures.job_id -> jobs.id
    link: members.team_id -> documents.team_id
    link: users.email -> invitations.email";

fn create_wicklow_schema() -> Schema {
    let links = "link: technicians.depot_id -> jobs.depot_id\nlink: sites.id -> jobs.site_id";
    declare_access(&get_wicklow_schema(), &format!("{WICKLOW_ACCESS}{links}"))
}

fn expand_case(case: &str) -> String {
    case.replace("JOBS", "SELECT id FROM jobs WHERE")
}

/// Checks that the refusal names `expected_name`, and that the annotations which the refusals
/// suggest make the definition compile.
#[track_caller]
fn expect_refusal(
    compile_annotated: impl Fn(&str) -> Compilation,
    expected_name: &str,
    case: &str,
) {
    let mut annotations = String::new();
    for attempt_index in 0..4 {
        let compilation = compile_annotated(&annotations);
        if compilation.catalog.is_some() {
            return assert!(attempt_index > 0, "{case} is accepted");
        }
        let problem = compilation
            .diagnostics
            .iter()
            .find(|diagnostic| diagnostic.message.contains("no claim"));
        let problem = problem.unwrap_or_else(|| panic!("{case}\n{}", compilation.diagnostics[0]));
        let names = [format!("of public.{expected_name}"), format!("to {expected_name}:")];
        let is_named = names.iter().any(|name| problem.message.contains(name));
        assert!(attempt_index > 0 || is_named, "{case}\n{problem}");
        annotations += &format!("{}\n", problem.fix.split('"').nth(1).unwrap());
    }
    panic!("{case} is still refused with\n{annotations}");
}

#[test]
fn restricted_definitions_are_accepted() {
    let schema = create_wicklow_schema();
    for case in RESTRICTED {
        expect_catalog(compile_definition(&schema, &expand_case(case)), case);
    }
}

#[test]
fn unrestricted_definitions_need_the_annotation_that_their_refusal_names() {
    let schema = create_wicklow_schema();
    for (case, name) in UNRESTRICTED {
        let sql = expand_case(case);
        expect_refusal(|lines| compile_definition(&schema, &format!("{lines}{sql}")), name, case);
        expect_catalog(compile_public(&schema, &sql), case);
    }
}

#[tokio::test]
async fn unrestricted_queries_are_not_reexecuted() {
    let client = create_database(WICKLOW_SCHEMA_SQL).await;
    let schema =
        Schema { access: create_wicklow_schema().access, ..load_schema(&client).await.unwrap() };
    for (case, _) in UNRESTRICTED {
        let compilation = compile_with_answers(&client, &schema, || {
            compile_definition(&schema, &expand_case(case))
        })
        .await;
        assert!(compilation.catalog.is_none(), "{case} is accepted");
    }
}

fn compile_pair(schema: &Schema, query: &str, annotations: &str, mutation: &str) -> Compilation {
    let queries = if query.is_empty() { String::new() } else { format!("-- name: read\n{query}") };
    compile(schema, &queries, &format!("-- name: write\n{annotations}{mutation}"))
}

#[tokio::test]
async fn writes_are_restricted_on_columns_that_other_definitions_rely_on() {
    let client = create_database(TENANT_SCHEMA).await;
    let schema = declare_access(&load_schema(&client).await.unwrap(), TENANT_LINKS);
    let join = "SELECT t.id, p.name FROM tasks t JOIN projects p ON p.id = t.project_id
                WHERE t.tenant_id = :auth_tenant";
    let insert_task = "INSERT INTO tasks VALUES (:id, :auth_tenant, :project_id)";
    let close_job = "INSERT INTO job_closures VALUES (:job_id, :auth_technician_id);
                     UPDATE jobs SET status = 'closed' WHERE id = :job_id";
    let copy_job = "INSERT INTO jobs SELECT :id, :auth_technician_id, title FROM jobs
                    WHERE id = :source_id";
    let refused = [
        ("", close_job, "jobs"),
        ("", copy_job, "jobs"),
        (join, insert_task, "tasks.project_id"),
        (
            join,
            "UPDATE tasks SET project_id = :to WHERE id = :id AND tenant_id = :auth_tenant",
            "tasks.project_id",
        ),
        (join, "INSERT INTO tasks VALUES (:id, :tenant, NULL, :auth_user)", "tasks.tenant_id"),
        (
            "SELECT id FROM tasks WHERE project_id IN (SELECT id FROM projects WHERE tenant_id = :auth_tenant)",
            insert_task,
            "tasks.project_id",
        ),
        (
            "SELECT id FROM jobs WHERE id IN (SELECT job_id FROM job_closures WHERE technician_id = :auth_id)",
            "INSERT INTO job_closures VALUES (:job_id, :auth_id)",
            "job_closures.job_id",
        ),
        (
            "SELECT id FROM documents WHERE team_id IN (SELECT team_id FROM members WHERE user_id = :auth_user)",
            "INSERT INTO members VALUES (:team_id, :auth_user)",
            "members.team_id",
        ),
        (
            "SELECT id FROM invitations WHERE email IN (SELECT email FROM users WHERE id = :auth_id)",
            "UPDATE users SET email = :email WHERE id = :auth_id",
            "users.email",
        ),
        (
            join,
            "INSERT INTO drafts VALUES (:id, :auth_tenant, :project_id);
             -- name: publish
             INSERT INTO tasks SELECT :id, tenant_id, project_id FROM drafts
             WHERE id = :draft_id AND tenant_id = :auth_tenant",
            "drafts.project_id",
        ),
    ];
    for (query, mutation, name) in refused {
        expect_refusal(|lines| compile_pair(&schema, query, lines, mutation), name, mutation);
    }
    let accepted = [
        ("", &*format!("{close_job} AND technician_id = :auth_technician_id")),
        ("", &*format!("{copy_job} AND technician_id = :auth_technician_id")),
        (&*format!("{join} AND p.tenant_id = :auth_tenant"), insert_task),
        (
            join,
            "INSERT INTO tasks SELECT :id, :auth_tenant, id FROM projects WHERE id = :project_id AND tenant_id = :auth_tenant",
        ),
        (join, &*format!("INSERT INTO projects VALUES (:project_id, :auth_tenant); {insert_task}")),
    ];
    for (query, mutation) in accepted {
        expect_catalog(compile_pair(&schema, query, "", mutation), mutation);
    }

    // With a foreign key, the INSERT is refused even if no query joins through it.
    client
        .batch_execute("ALTER TABLE tasks ADD FOREIGN KEY (project_id) REFERENCES projects")
        .await
        .unwrap();
    let schema = load_schema(&client).await.unwrap();
    let compile_insert = |lines: &str| compile_pair(&schema, "", lines, insert_task);
    expect_refusal(compile_insert, "tasks.project_id", insert_task);
}

#[tokio::test]
async fn key_of_one_table_does_not_restrict_an_unrelated_table() {
    let client = create_database(
        "CREATE TABLE kinds (id int PRIMARY KEY);
         CREATE TABLE categories (id int PRIMARY KEY);
         CREATE TABLE sites (
             id int PRIMARY KEY, tenant_id int, name text, kind_id int REFERENCES kinds, category_id int);
         CREATE TABLE jobs (id int PRIMARY KEY, tenant_id int, title text);
         CREATE TABLE job_details (id int PRIMARY KEY REFERENCES jobs, body text);
         CREATE TABLE notes (id int PRIMARY KEY, tenant_id int, subject int REFERENCES jobs);
         CREATE TABLE photos (id int PRIMARY KEY, detail int REFERENCES job_details);
         CREATE TABLE orders (tenant_id int, id int, PRIMARY KEY (tenant_id, id))",
    )
    .await;
    let links =
        "link: jobs.id -> job_details.id, photos.detail\nlink: sites.category_id -> categories.id";
    let schema = declare_access(&load_schema(&client).await.unwrap(), links);
    let expand = |case: &str| {
        case.replace("OWN_SITE", "sites WHERE id = :id AND tenant_id = :auth_tenant")
            .replace("OWN_JOB", "jobs WHERE id = :id AND tenant_id = :auth_tenant")
    };
    for (case, name) in [
        (
            "UPDATE sites SET name = :x WHERE id = :id AND tenant_id = :auth_tenant; DELETE FROM jobs WHERE id = :id",
            "jobs",
        ),
        ("DELETE FROM OWN_SITE AND kind_id = :k; DELETE FROM jobs WHERE id = :k", "jobs"),
        ("DELETE FROM OWN_SITE AND category_id = :k; DELETE FROM jobs WHERE id = :k", "jobs"),
        (
            "DELETE FROM OWN_SITE AND kind_id = :k; DELETE FROM notes WHERE id = :note AND subject = :k",
            "notes",
        ),
        (
            "DELETE FROM orders WHERE id = :id AND tenant_id = :auth_tenant; DELETE FROM jobs WHERE id = :id",
            "jobs",
        ),
        (
            "SELECT s.id, j.title FROM sites s JOIN jobs j ON j.id = s.id WHERE s.tenant_id = :auth_tenant",
            "jobs",
        ),
        (
            "SELECT s.id, j.title FROM sites s LEFT JOIN jobs j ON j.id = s.kind_id WHERE s.tenant_id = :auth_tenant",
            "jobs",
        ),
        (
            "SELECT id FROM jobs WHERE id IN (SELECT id FROM sites WHERE tenant_id = :auth_tenant)",
            "jobs",
        ),
        (
            "DELETE FROM job_details WHERE id = :id AND (EXISTS (SELECT FROM OWN_JOB) OR EXISTS (SELECT FROM OWN_SITE))",
            "job_details",
        ),
        ("INSERT INTO notes SELECT :note, :auth_tenant, :id FROM OWN_SITE", "notes.subject"),
        ("INSERT INTO notes SELECT :note, :auth_tenant, id FROM OWN_SITE", "notes.subject"),
        (
            "INSERT INTO notes SELECT :note, :auth_tenant, :id WHERE CAST(:id AS int) IS NULL OR EXISTS (SELECT FROM OWN_SITE)",
            "notes.subject",
        ),
    ] {
        let sql = expand(case);
        compile_with_answers(&client, &schema, || compile_definition(&schema, &sql)).await;
        expect_refusal(|lines| compile_definition(&schema, &format!("{lines}{sql}")), name, case);
    }
    for case in [
        "DELETE FROM job_details WHERE id = :id; DELETE FROM OWN_JOB",
        "DELETE FROM photos WHERE id = :photo AND detail = :id; DELETE FROM OWN_JOB",
        "DELETE FROM OWN_SITE; DELETE FROM OWN_JOB",
        "SELECT n.id, d.body FROM notes n JOIN job_details d ON d.id = n.subject WHERE n.tenant_id = :auth_tenant",
        "SELECT s.id FROM sites s JOIN categories c ON c.id = s.category_id WHERE s.tenant_id = :auth_tenant",
        "INSERT INTO notes SELECT :note, :auth_tenant, id FROM OWN_JOB",
    ] {
        expect_catalog(compile_definition(&schema, &expand(case)), case);
    }
}

#[tokio::test]
async fn parameter_is_restricted_only_by_an_equality_that_determines_its_value() {
    let client = create_database(
        "CREATE EXTENSION citext;
         CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
         CREATE TABLE pages (
             id int PRIMARY KEY, slug text UNIQUE, number numeric UNIQUE, at timestamp);
         CREATE TABLE teams (slug varchar(20) PRIMARY KEY, owner_id int);
         CREATE TABLE posts (id int PRIMARY KEY, author_id int, team varchar(20) REFERENCES teams)",
    )
    .await;
    let schema =
        declare_access(&load_schema(&client).await.unwrap(), "link: teams.slug -> posts.team");
    let compile_case = |annotations: &str, case: &str| {
        let sql = case.replace("PAGES", "SELECT id FROM pages WHERE");
        compile_definition(&schema, &format!("{annotations}{sql}"))
    };
    let refused = [
        ("PAGES lower(:x) = :auth_name AND slug = :x", "pages"),
        ("PAGES ARRAY[upper(:x)] = :auth_names AND slug = :x", "pages"),
        ("PAGES slug = :x AND CAST(:x AS integer) = :auth_id", "pages"),
        ("PAGES slug = :x AND CAST(:x AS citext) = :auth_name", "pages"),
        ("PAGES CAST(:x AS citext) = :auth_name AND slug = CAST(:x AS text)", "pages"),
        ("PAGES CAST(:x AS numeric) = :auth_id AND slug = CAST(:x AS text)", "pages"),
        ("PAGES slug = :x AND :x COLLATE caseless = :auth_name", "pages"),
        ("PAGES slug = :x AND CAST(:x AS bpchar) = :auth_name", "pages"),
        ("PAGES number = :x AND CAST(:x AS integer) = :auth_id", "pages"),
        ("PAGES id = :x AND CAST(:x AS real) = :auth_id", "pages"),
        ("PAGES at = :x AND CAST(:x AS date) = :auth_day", "pages"),
        (
            "DELETE FROM teams WHERE slug = lower(:x) AND owner_id = :auth_id; DELETE FROM posts WHERE team = :x",
            "posts",
        ),
        (
            "INSERT INTO teams VALUES (lower(:x), :auth_id); DELETE FROM posts WHERE team = :x",
            "posts",
        ),
        (
            "INSERT INTO teams VALUES (:x, :auth_id); DELETE FROM posts WHERE team = lower(:x)",
            "posts",
        ),
        ("INSERT INTO posts SELECT :id, :auth_id, :x WHERE lower(:x) = :auth_team", "posts.team"),
        (
            "INSERT INTO posts SELECT :id, :auth_id, :x WHERE CAST(:x AS numeric) = :auth_team",
            "posts.team",
        ),
    ];
    let accepted = [
        "PAGES lower(slug) = :auth_name",
        "PAGES lower(slug) = lower(:auth_name)",
        "PAGES :x = lower(:auth_name) AND slug = upper(:x)",
        "PAGES id = :x AND CAST(:x AS text) = :auth_sub",
        "PAGES id = :x AND CAST(:x AS bigint) = :auth_id",
        "PAGES number = :x AND :x = :auth_number",
        "PAGES slug = CAST(CAST(:auth_id AS numeric) AS text)",
        "DELETE FROM teams WHERE slug = :x AND owner_id = :auth_id; DELETE FROM posts WHERE team = :x",
        "INSERT INTO teams VALUES (:x, :auth_id); INSERT INTO posts VALUES (:id, :auth_id, :x)",
    ];
    // PostgreSQL resolves a cast to citext first, and then its comparison.
    for _ in 0..3 {
        for case in refused.iter().map(|(case, _)| case).chain(&accepted) {
            compile_case("", case);
        }
        schema.probes.answer_questions(&client).await.unwrap();
    }
    for case in accepted {
        expect_catalog(compile_case("", case), case);
    }
    for (case, name) in refused {
        expect_refusal(|lines| compile_case(lines, case), name, case);
    }
}

#[tokio::test]
async fn row_level_security_is_refused_in_queries_and_guards_unless_they_replace_it() {
    let client = create_database(
        "CREATE TABLE posts (id int PRIMARY KEY, user_id int);
         CREATE TABLE suspensions (user_id int PRIMARY KEY);
         ALTER TABLE suspensions ENABLE ROW LEVEL SECURITY",
    )
    .await;
    let schema = load_schema(&client).await.unwrap();
    for sql in [
        "SELECT user_id FROM suspensions WHERE user_id = :auth_user",
        "DELETE FROM suspensions WHERE user_id = :auth_user",
        "INSERT INTO posts SELECT :id, :auth_user
         WHERE NOT EXISTS (SELECT 1 FROM suspensions WHERE user_id = :auth_user)",
        "-- access: public\nDELETE FROM posts WHERE id = :id AND user_id <> ALL (ARRAY(SELECT user_id FROM suspensions))",
    ] {
        let problem = compile_definition(&schema, sql).diagnostics.remove(0);
        assert!(problem.message.contains("public.suspensions has row-level security"), "{problem}");
        assert!(problem.fix.starts_with("keep the policies"), "{problem}");
        let annotation = problem.fix.split('"').nth(1).unwrap();
        expect_catalog(compile_definition(&schema, &format!("{annotation}\n{sql}")), sql);
    }
}
