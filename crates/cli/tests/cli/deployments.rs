//! What deployments and row-level security do to the definitions that installed applications use.

use std::fs::read_to_string;
use std::path::Path;

use crate::harness::*;

const RELEASED_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0");
const QUERY: &str = "-- name: my_jobs
SELECT title FROM jobs WHERE technician_id = :auth_technician_id AND status = 'assigned' ORDER BY title;";
const MUTATION: &str = "-- name: set_title
UPDATE jobs SET title = :title WHERE id = :job_id AND technician_id = :auth_technician_id;";

fn create_titles(titles: &[&str]) -> Json {
    titles.iter().map(|title| json!({"title": title})).collect()
}

#[test]
fn deployment_that_changes_a_predicate_must_keep_or_retire_the_old_definition() {
    let mut cluster = Cluster::start(0);
    expect_success(cluster.try_deployment(QUERY, MUTATION, &["--keep-old"]));
    cluster.add_node(|_| {});
    let mut old = cluster.start_bundled_device(1);
    old.subscribe("my_jobs", json!({}));
    old.wait_for_rows("my_jobs", create_titles(&["Job 2", "Job 3"]));

    // Additional columns, parameters or assignments take no access away.
    let wider_query =
        QUERY.replace("SELECT title", "SELECT CAST(:tag AS text) AS tag, kind, title");
    let wider_mutation = MUTATION.replace("SET", "SET priority = :priority,");
    expect_success(cluster.try_deployment(&wider_query, &wider_mutation, &[]));

    let query = QUERY.replace("ORDER BY", "AND priority > 1 ORDER BY");
    let mutation = MUTATION.replace(";", " AND priority > 1;");
    let deploy = |options: &[&str]| cluster.try_deployment(&query, &mutation, options);
    for (options, expected) in [
        (&[][..], "my_jobs: its predicate changes\n  set_title: its predicate changes"),
        (&["--print-sql"], "my_jobs: its predicate changes"),
        (&["--retire-old=my_jobs"], "set_title: its predicate changes"),
        (&["--keep-old=my_job"], "no definition is named \"my_job\""),
        (&["--keep-old", "--retire-old"], "must name different definitions"),
    ] {
        assert_contains(&expect_failure(deploy(options)), expected);
    }
    assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.catalogs"), "3");

    expect_success(deploy(&["--keep-old"]));
    expect_success(deploy(&[]));
    old.mutate("set_title", json!({"job_id": make_id(2), "title": "Kept"}));
    old.wait_for_verdicts();
    old.wait_for_rows("my_jobs", create_titles(&["Job 3", "Kept"]));

    expect_success(deploy(&["--retire-old=my_jobs,set_title"]));
    assert_contains(&old.wait_for_query_error("my_jobs"), "is retired");
    assert_contains(&cluster.run_command(&["definitions"]), " (retired)\n");
    cluster.run_sql("UPDATE jobs SET title = 'Confidential', priority = 1 WHERE id = make_id(3)");
    old.mutate("set_title", json!({"job_id": make_id(3), "title": "Too late"}));
    old.wait_for_verdicts();
    assert_eq!(old.get_rejections()[0]["code"], "definition_retired");
    assert!(!json!(old.events).to_string().contains("Confidential"));

    // Deploying the old definitions again reinstates them.
    expect_success(cluster.try_deployment(QUERY, MUTATION, &["--retire-old"]));
    old.wait_for_rows("my_jobs", create_titles(&["Confidential", "Kept"]));
}

#[test]
fn deployment_that_removes_a_definition_or_a_column_must_keep_or_retire_the_old_one() {
    let query = QUERY.replace("SELECT title", "SELECT title, kind");
    let mutation = MUTATION.replace("SET", "SET priority = :priority,");
    let mut cluster = Cluster::start(0);
    expect_success(cluster.try_deployment(&query, &mutation, &["--retire-old"]));
    cluster.add_node(|_| {});
    let mut old = cluster.start_bundled_device(1);

    let renamed =
        QUERY.replace("my_jobs", "urgent_jobs").replace("ORDER", "AND priority > 1 ORDER");
    let masked = query.replace("kind", "CASE WHEN priority > 1 THEN kind END AS kind");
    for (queries_sql, mutations_sql, expected) in [
        ("", &*mutation, "my_jobs: it is removed or renamed"),
        (&renamed, &mutation, "my_jobs: it is removed or renamed"),
        (&query, "", "set_title: it is removed or renamed"),
        (QUERY, &mutation, "my_jobs: a column is removed or changed"),
        (&masked, &mutation, "my_jobs: a column is removed or changed"),
        (&query, MUTATION, "set_title: a column is removed or changed"),
    ] {
        let output = cluster.try_deployment(queries_sql, mutations_sql, &[]);
        assert_contains(&expect_failure(output), expected);
    }
    let reordered = QUERY.replace("SELECT title", "SELECT kind AS job_kind, title");
    expect_success(cluster.try_deployment(&reordered, &mutation, &[]));
    // A name retires a version that the deployment does not ask about.
    let output = cluster.try_deployment(&reordered, &mutation, &["--retire-old=my_jobs"]);
    assert_contains(
        &String::from_utf8_lossy(&output.stderr),
        "retiring the old version of my_jobs",
    );

    expect_success(cluster.try_deployment(&renamed, &mutation, &["--retire-old"]));
    expect_success(cluster.try_deployment(&renamed, &mutation, &[]));
    old.subscribe("my_jobs", json!({}));
    assert_contains(&old.wait_for_query_error("my_jobs"), "is retired");
}

#[test]
fn released_catalog_is_served_except_for_definitions_that_fail_the_access_check() {
    let read_file = |name: &str| read_to_string(Path::new(RELEASED_DIRECTORY).join(name)).unwrap();
    let mut cluster = Cluster::start(0);
    cluster.run_command(&["uninstall", "--discard-write-streams"]);
    cluster.run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    cluster.run_sql(&read_file("database.sql"));
    // `muster deploy --print-sql` of version 0.1.0 wrote it, from the two files beside it.
    cluster.run_sql(&read_file("unchecked/deployment.sql"));
    cluster.add_node(|_| {});
    let mut device = cluster.start_bundled_device(1);
    let queries = ["my_jobs", "my_job_count", "my_jobs_if_costly"];
    queries.iter().for_each(|query| device.subscribe(query, json!({})));
    assert_contains(
        &device.wait_for_query_error(queries[1]),
        "public.jobs that it does not select",
    );
    assert_contains(&device.wait_for_query_error(queries[2]), "any row of public.technicians");
    assert_eq!(device.get_result(queries[1])["rows"], json!([]));

    let job = json!({"job_id": make_id(2)});
    device.mutate("extend_title", job.clone());
    device.mutate("add_note", json!({"note_id": make_id(50), "job_id": make_id(2)}));
    device.mutate("copy_title", json!({"job_id": make_id(2), "source_id": make_id(6)}));
    device.mutate("extend_title", job);
    wait_until("a write waits", || cluster.run_command(&["waiting"]).contains("is suspended"));
    device.wait_until("the first write is confirmed", |device, status| {
        status["pending_write_count"] == 3 && device.get_result(queries[0])["status"] == "current"
    });
    assert_contains(&cluster.run_command(&["definitions"]), "(suspended: no claim restricts");

    // An annotation keeps a definition's id, so the installed application and its writes resume.
    let queries_sql = read_file("unchecked/queries.sql")
        .replace("my_job_count\n", "my_job_count\n-- keys: jobs\n")
        .replace("id = 2 AND", "id = :auth_technician_id AND");
    let mutations_sql = read_file("unchecked/mutations.sql")
        .replace(
            "extend_title\n",
            "extend_title\n-- no version: set_updated_at, record_job_closure\n",
        )
        .replace("add_note\n", "add_note\n-- unrestricted: notes.job_id\n")
        .replace(":source_id", ":source_id AND technician_id = :auth_technician_id");
    let deploy = |option| cluster.try_deployment(&queries_sql, &mutations_sql, &[option]);
    assert_contains(
        &expect_failure(deploy("--keep-old")),
        "copy_title: its old version cannot be kept",
    );
    expect_success(deploy("--retire-old"));
    device.wait_for_verdicts();
    device.wait_for_rows(queries[1], json!([{"job_count": 3}]));
    device.wait_until("the unsafe query is retired", |device, _| {
        device.get_result(queries[2])["message"].to_string().contains("is retired")
    });
    assert_contains(&device.wait_for_query_error(queries[2]), "is retired");
    assert_eq!(device.get_result(queries[2])["rows"], json!([]));
    let rejections = device.get_rejections().into_iter();
    let rejections: Json =
        rejections.map(|rejection| json!([rejection["mutation"], rejection["code"]])).collect();
    assert_eq!(rejections, json!([["copy_title", "definition_retired"]]));
    assert_eq!(cluster.run_sql("SELECT title FROM jobs WHERE id = make_id(2)"), "Job 2!!");
    assert_eq!(cluster.run_sql("SELECT body FROM notes WHERE id = make_id(50)"), "Queued");
}

#[test]
fn row_level_security_enabled_later_stops_queries_and_guards_until_it_is_replaced() {
    let mutation = MUTATION.replace(
        ";",
        " AND NOT EXISTS (SELECT 1 FROM suspensions WHERE technician_id = :auth_technician_id);",
    );
    let query = format!(
        "{QUERY}\n-- name: my_suspensions
         SELECT technician_id FROM suspensions WHERE technician_id = :auth_technician_id;"
    );
    let mut cluster = Cluster::start(0);
    cluster.run_sql(
        "CREATE TABLE suspensions (technician_id bigint PRIMARY KEY);
         INSERT INTO suspensions VALUES (1); CREATE ROLE node LOGIN PASSWORD 'node'",
    );
    expect_success(cluster.try_deployment(&query, &mutation, &["--keep-old"]));
    cluster.run_sql(&cluster.run_command(&["grants", "--role", "node"]));
    let url = format!("postgres://node:node@{}", cluster.database_url.split_once('@').unwrap().1);
    cluster.add_node(|config| config.database_url = url);
    let mut device = cluster.start_bundled_device(1);
    device.subscribe("my_suspensions", json!({}));
    let suspensions = json!([{"technician_id": 1}]);
    device.wait_for_rows("my_suspensions", suspensions.clone());

    cluster.run_sql("ALTER TABLE suspensions ENABLE ROW LEVEL SECURITY");
    let mut messages = vec![device.wait_for_query_error("my_suspensions")];
    assert_eq!(device.get_result("my_suspensions")["rows"], suspensions);
    device.mutate("set_title", json!({"job_id": make_id(2), "title": "Suspended"}));
    wait_until("the write waits", || cluster.run_command(&["waiting"]).contains("42501"));
    messages.push(cluster.run_command(&["waiting"]));
    messages.push(expect_failure(cluster.try_deployment(&query, &mutation, &[])));
    assert_contains(&messages[2], "set_title: public.suspensions has row-level security");

    // A role that bypasses the policies is not enough for a query: it must declare that it does.
    cluster.run_sql("ALTER ROLE node BYPASSRLS");
    device.wait_for_verdicts();
    assert_eq!(device.get_rejections()[0]["code"], "no_row");
    device.wait_until("the query is refused for its declaration", |device, _| {
        device.get_result("my_suspensions")["message"].to_string().contains("does not declare")
    });
    for message in messages {
        assert_contains(&message, "row-level security");
        assert!(!message.to_lowercase().contains("disabl"), "{message}");
    }

    let declare = |sql: &str, name: &str| {
        sql.replace(&format!("{name}\n"), &format!("{name}\n-- replaces policies: suspensions\n"))
    };
    let (query, mutation) = (declare(&query, "my_suspensions"), declare(&mutation, "set_title"));
    expect_success(cluster.try_deployment(&query, &mutation, &[]));
    device.wait_for_rows("my_suspensions", suspensions);
    assert_eq!(cluster.run_sql("SELECT title FROM jobs WHERE id = make_id(2)"), "Job 2");
}

#[test]
fn query_with_compiled_policies_follows_their_rows_and_stops_when_they_change() {
    let query = "-- name: my_jobs\n-- policies of: technician
        SELECT title FROM jobs WHERE status = 'assigned' ORDER BY title;";
    let mut cluster = Cluster::start(0);
    cluster.run_sql(
        "CREATE ROLE technician; CREATE ROLE field_staff ROLE technician;
         GRANT SELECT ON jobs TO technician; ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
         CREATE POLICY own ON jobs TO field_staff USING (technician_id =
             (current_setting('request.jwt.claims', true)::jsonb ->> 'technician_id')::bigint)",
    );
    expect_success(cluster.try_deployment(query, "", &["--keep-old"]));
    cluster.add_node(|_| {});
    let mut device = DeviceProcess::start(cluster.get_device_options(1));
    device.subscribe("my_jobs", json!({}));
    device.wait_for_rows("my_jobs", create_titles(&["Job 2", "Job 3"]));
    cluster.run_sql("CREATE POLICY unrelated ON jobs FOR DELETE USING (true)");
    cluster.reassign_job(6, 1);
    device.wait_for_rows("my_jobs", create_titles(&["Job 2", "Job 3", "Job 6"]));

    cluster.run_sql("CREATE POLICY secret ON jobs AS RESTRICTIVE USING (title <> 'Confidential')");
    cluster.run_sql("UPDATE jobs SET title = 'Confidential' WHERE id = make_id(3)");
    assert_contains(&device.wait_for_query_error("my_jobs"), "have changed");
    assert_contains(
        &expect_failure(cluster.try_deployment(query, "", &[])),
        "its predicate changes",
    );
    expect_success(cluster.try_deployment(query, "", &["--retire-old"]));
    device.wait_for_rows("my_jobs", create_titles(&["Job 2", "Job 6"]));
    assert!(!json!(device.events).to_string().contains("Confidential"));

    cluster.run_sql("REVOKE field_staff FROM technician");
    assert_contains(&device.wait_for_query_error("my_jobs"), "have changed");
}
