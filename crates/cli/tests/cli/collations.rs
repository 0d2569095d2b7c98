//! Under a collation other than "C", a device shows PostgreSQL's order and membership.

use muster_protocol::{MembershipChange, ServerMessage};

use crate::harness::*;

/// The device's own ICU implementation misplaces the first four, and the last two.
const NAMES: [&str; 12] = [
    "O’Brien",
    "O'Neill",
    "小",
    "尹",
    "Oakes",
    "o'neill",
    "Ölund",
    "Zhou",
    "_",
    "İnan",
    "a\u{323}\u{301}b",
    "a\u{301}\u{323}c",
];
const QUERIES: &str = "
-- name: people
SELECT id, name, quantity FROM people WHERE region_id = :auth_region_id ORDER BY name, id;
-- name: next_person
SELECT id, name FROM people WHERE region_id = :auth_region_id AND name > :last ORDER BY name, id LIMIT 1;
-- name: name_counts
-- keys: all
SELECT name, count(*) AS total FROM people WHERE region_id = :auth_region_id AND id < 100 GROUP BY name ORDER BY name DESC;
-- name: stored_people
SELECT id, name FROM people WHERE region_id = :auth_region_id;
-- name: stored_by_lower_name
SELECT id, name FROM stored_people WHERE id < 100 ORDER BY lower(name) DESC, id;
-- name: next_stored_person
SELECT id, name FROM stored_people WHERE name > :last AND id < 100 ORDER BY name, id LIMIT 1;
-- name: stored_matches
SELECT id, name FROM stored_people WHERE name ILIKE :pattern ORDER BY name, id;
";
const MUTATIONS: &str = "
-- name: rename
UPDATE people SET name = :name WHERE id = :id AND region_id = :auth_region_id;
-- name: add_one
UPDATE people SET quantity = quantity + 1 WHERE id = :id AND region_id = :auth_region_id;
";
const ICU: &str = "provider = icu, locale = 'en-US'";

fn start_cluster(collation: &str, extra_count: usize) -> Cluster {
    let mut cluster = Cluster::start(1);
    cluster.run_sql(&format!("CREATE COLLATION names ({collation})"));
    deploy_people(&mut cluster, "names", extra_count);
    cluster
}

/// `people` has [`NAMES`] with ids from 1, and `extra_count` more rows with ids from 100.
fn deploy_people(cluster: &mut Deployment, collation: &str, extra_count: usize) {
    let names = NAMES.map(muster_plan::quote_literal).join(", ");
    cluster.run_sql(&format!(
        "CREATE TABLE people (id int PRIMARY KEY, region_id int NOT NULL DEFAULT 1,
             name text COLLATE {collation} NOT NULL, quantity int NOT NULL DEFAULT 0);
         INSERT INTO people (name, id) SELECT * FROM unnest(ARRAY[{names}]) WITH ORDINALITY;
         INSERT INTO people (id, name) SELECT 99 + n, (ARRAY[{names}])[1 + n % 12] || ' ' || md5(n::text)
         FROM generate_series(1, {extra_count}) AS n"
    ));
    cluster.deploy_extra_definitions(QUERIES, MUTATIONS);
}

fn get_column(result: &Json, column: &str) -> Json {
    result["rows"].as_array().unwrap().iter().map(|row| row[column].clone()).collect()
}

/// Waits until `query` is current, and its first column has the values of `sql`.
#[track_caller]
fn wait_for_rows(cluster: &Deployment, device: &mut DeviceProcess, query: &str, sql: &str) {
    let json = cluster.run_sql(&format!("SELECT to_json(ARRAY({sql}))"));
    let expected: Json = serde_json::from_str(&json).unwrap();
    let column = if query == "name_counts" { "name" } else { "id" };
    let mut difference = String::new();
    let outcome = muster_cluster::wait_until(query, TIMEOUT, || {
        device.get_status();
        let result = device.get_result(query);
        let (status, actual) = (&result["status"], get_column(result, column));
        let pairs = actual.as_array().unwrap().iter().zip(expected.as_array().unwrap());
        let first = pairs.enumerate().find(|(_, (actual, expected))| actual != expected);
        difference = format!("{status} ({}); first difference: {first:?}", result["message"]);
        Ok(status == "current" && actual == expected)
    });
    assert!(outcome.is_ok(), "{query} is not {sql}: it is {difference}");
}

fn check_every_query(cluster: &Deployment) {
    let mut device = DeviceProcess::start(cluster.get_device_options(1));
    for query in ["people", "name_counts", "stored_by_lower_name"] {
        device.subscribe(query, json!({}));
    }
    device.wait_for_connection("connected");
    device.subscribe("stored_matches", json!({"pattern": "%INAN"}));
    for change in [
        "SELECT",
        "UPDATE people SET name = 'O’Neill' WHERE id = 5",
        "INSERT INTO people (id, name) VALUES (20, 'O''Brien'), (21, '少'), (22, 'Hinan'), (23, '尹')",
        "UPDATE people SET name = 'Young' WHERE id = 1; DELETE FROM people WHERE id = 3",
    ] {
        cluster.run_sql(change);
        for (query, sql) in [
            ("people", "SELECT id FROM people ORDER BY name, id"),
            (
                "name_counts",
                "SELECT name FROM people WHERE id < 100 GROUP BY name ORDER BY name DESC",
            ),
            (
                "stored_by_lower_name",
                "SELECT id FROM people WHERE id < 100 ORDER BY lower(name) DESC, id",
            ),
            ("stored_matches", "SELECT id FROM people WHERE name ILIKE '%INAN' ORDER BY name, id"),
        ] {
            wait_for_rows(cluster, &mut device, query, sql);
        }
    }
    for last in cluster.run_sql("SELECT DISTINCT name FROM people WHERE id < 100").lines() {
        let sql =
            format!("SELECT id FROM people WHERE name > {}", muster_plan::quote_literal(last));
        for (query, filter) in [("next_person", "true"), ("next_stored_person", "id < 100")] {
            device.subscribe(query, json!({"last": last}));
            wait_for_rows(
                cluster,
                &mut device,
                query,
                &format!("{sql} AND {filter} ORDER BY name, id LIMIT 1"),
            );
            assert_eq!(device.get_result(query)["is_complete"], true);
            device.unsubscribe(query);
        }
    }
    let report = cluster.read_report(&["verify"]).to_string();
    assert_contains(&report, r#""different_count":0"#);
    assert_contains(&report, r#""skipped_count":0"#);
}

#[test]
fn lists_windows_keysets_groups_and_derived_queries_follow_an_icu_collation() {
    check_every_query(&start_cluster(ICU, 0));
}

#[test]
fn lists_windows_keysets_groups_and_derived_queries_follow_the_default_libc_collation() {
    let locale = std::env::var("MUSTER_TEST_LOCALE").unwrap_or("C.UTF-8".into());
    let database = muster_cluster::TestDatabase::start();
    database.run_sql(&format!(
        "\\connect template1\nDROP DATABASE postgres WITH (FORCE);
         CREATE DATABASE postgres TEMPLATE template0 LOCALE '{locale}'"
    ));
    let mut deployment = Deployment::create(&database.get_url(), database.get_psql());
    deployment.add_node(|_| {});
    deploy_people(&mut deployment, "\"default\"", 0);
    check_every_query(&deployment);
}

#[test]
fn large_sets_and_their_derived_queries_follow_a_collation_that_devices_mispredict() {
    let cluster = start_cluster("provider = icu, locale = 'en-u-kr-hani-digit-latn'", 12_000);
    check_every_query(&cluster);
    let mut device = cluster.start_device(2, &[]);
    device.subscribe("people", json!({}));
    wait_for_rows(&cluster, &mut device, "people", "SELECT id FROM people ORDER BY name, id");
    assert!(device.get_result("people")["revision"].is_u64(), "the query is a large set");
}

#[test]
fn a_derived_comparison_with_a_text_that_the_parent_lacks_is_not_complete() {
    let cluster = start_cluster(ICU, 0);
    let mut device = cluster.start_device(1, &[]);
    device.subscribe("next_stored_person", json!({"last": "P"}));
    let sql = "SELECT id FROM people WHERE name > 'P' ORDER BY name LIMIT 1";
    wait_for_rows(&cluster, &mut device, "next_stored_person", sql);
    assert_eq!(device.get_result("next_stored_person")["is_complete"], false);
}

#[test]
fn a_pending_write_keeps_a_confirmed_rank_and_never_removes_its_row() {
    let cluster = start_cluster(ICU, 0);
    let mut device = cluster.start_device(1, &[]);
    device.subscribe("people", json!({}));
    device.subscribe("next_person", json!({"last": "Oakes"}));
    let all_sql = "SELECT id FROM people ORDER BY name, id";
    let next_sql = "SELECT id FROM people WHERE name > 'Oakes' ORDER BY name, id LIMIT 1";
    wait_for_rows(&cluster, &mut device, "people", all_sql);
    wait_for_rows(&cluster, &mut device, "next_person", next_sql);
    let confirmed = get_column(device.get_result("people"), "id");
    let next_id = get_column(device.get_result("next_person"), "id")[0].take();

    device.set_online(false);
    for id in 1..=NAMES.len() {
        device.mutate("add_one", json!({"id": id}));
    }
    device.restart(false);
    assert_eq!(get_column(device.get_result("people"), "quantity"), json!(vec![1; NAMES.len()]));
    assert_eq!(get_column(device.get_result("people"), "id"), confirmed);
    for name in ["Zeller", "Abbot"] {
        device.mutate("rename", json!({"id": next_id, "name": name}));
        device.get_status();
        let ids = get_column(device.get_result("next_person"), "id");
        assert!(ids.as_array().unwrap().contains(&next_id), "a prediction removed {name}");
    }
    device.set_online(true);
    cluster.wait_for_sql(&format!("SELECT name FROM people WHERE id = {next_id}"), "Abbot");
    wait_for_rows(&cluster, &mut device, "people", all_sql);
    wait_for_rows(&cluster, &mut device, "next_person", next_sql);
}

#[test]
fn one_changed_name_of_a_long_list_sends_one_entry() {
    let cluster = start_cluster(ICU, 4_000);
    let mut device = cluster.start_device(1, &[]);
    device.subscribe("people", json!({}));
    let sql = "SELECT id FROM people ORDER BY name, id";
    wait_for_rows(&cluster, &mut device, "people", sql);
    for name in ["Aaron", "O’Mara", "小田", "Zz"] {
        cluster.nodes[0].proxy.take_traffic();
        cluster.run_sql(&format!("UPDATE people SET name = '{name}' WHERE id = 2000"));
        wait_for_rows(&cluster, &mut device, "people", sql);
        let messages = cluster.nodes[0].proxy.take_traffic().from_node;
        let updates = messages.into_iter().flat_map(|message| match message {
            ServerMessage::Checkpoint(checkpoint) => checkpoint.updates,
            _ => Vec::new(),
        });
        let changes: Vec<_> = updates.map(|update| update.change).collect();
        let is_one_entry =
            matches!(&changes[..], [MembershipChange::Delta { changes }] if changes.len() == 1);
        assert!(is_one_entry, "{name}: {changes:?}");
    }
}

#[test]
fn verify_finds_a_view_whose_order_is_not_that_of_postgresql() {
    let mut cluster = Cluster::start(0);
    // The background audit could rebuild a view first.
    cluster.add_node(|config| config.limits.audit_interval_ms = 0);
    cluster.run_sql(&format!("CREATE COLLATION names ({ICU}); CREATE COLLATION sorting ({ICU})"));
    deploy_people(&mut cluster, "names", 0);
    let select = "SELECT id, name FROM people WHERE region_id = :auth_region_id";
    let order = "ORDER BY name COLLATE sorting, id";
    cluster.deploy_extra_definitions(
        &format!(
            "-- name: sorted\n{select} {order};\n-- name: unsorted\n{select};\n\
             -- name: derived\nSELECT id, name FROM unsorted {order};\n{QUERIES}"
        ),
        MUTATIONS,
    );
    let mut device = cluster.start_device(1, &[]);
    let sql = format!("SELECT id FROM people {order}");
    for query in ["sorted", "derived"] {
        device.subscribe(query, json!({}));
        wait_for_rows(&cluster, &mut device, query, &sql);
    }
    // As after an upgrade of the server's ICU library, the order changes and no table does. Any session
    // can have cached the old locale. The new one has the same version, so the node keeps its views.
    cluster.run_sql(
        "DO $$ BEGIN EXECUTE format('UPDATE pg_collation SET %I = ''en-US-u-kr-hani'' WHERE collname = ''sorting''',
             CASE WHEN current_setting('server_version_num')::int < 170000 THEN 'colliculocale' ELSE 'colllocale' END);
         END $$;
         SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
         WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()",
    );
    // The verdict proves that the stream has resumed.
    device.mutate("add_one", json!({"id": 1}));
    device.wait_for_verdicts();
    let output = cluster.try_command(&["verify", "--json"]);
    let report: Json = serde_json::from_slice(&output.stdout).unwrap();
    assert_contains(&report.to_string(), r#""different_count":2"#);
    for query in ["sorted", "derived"] {
        wait_for_rows(&cluster, &mut device, query, &sql);
    }
}

#[test]
fn check_explains_the_class_and_the_cost_of_each_definition() {
    let cluster = start_cluster(ICU, 0);
    let directory = cluster.get_path("application");
    let output =
        expect_success(cluster.try_command(&["check", "--explain", directory.to_str().unwrap()]));
    for expected in [
        "my_recent_notes: exact\n  cost: a changed row finds its views by an equality",
        "next_person: delegated\n  PostgreSQL evaluates under \"public\".\"names\": people.name, :last\n  \
         PostgreSQL orders under \"public\".\"names\": people.name\n",
        "takes one batched statement",
        "stored_matches: derived\n",
        "start_job: mutation\n",
    ] {
        assert_contains(&output, expected);
    }
}
