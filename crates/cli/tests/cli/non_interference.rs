//! What a device gets does not depend on what its token may not read.
//!
//! Two databases have the same readable values, and different hidden ones: unselected columns and
//! keys, the number of witnesses, and all rows of another tenant. Every hidden text starts with
//! [`MARKER`]. No byte that the device stores or prints has it, and apart from the hashes, the node
//! sends the same entries in the same order, and the same errors and rejections.

use std::collections::BTreeMap;

use muster_plan::{Value, decode_row};
use muster_protocol::{MembershipChange, ServerMessage};
use rand::prelude::*;

use crate::harness::*;

const MARKER: &str = "HIDDEN";

const SCHEMA: &str = "
    CREATE TABLE people (id text PRIMARY KEY, country text NOT NULL, email text);
    CREATE TABLE polls (id int PRIMARY KEY, depot_id int NOT NULL, title text, private_note text,
                        depot_number smallint GENERATED ALWAYS AS (depot_id::smallint) STORED);
    CREATE TABLE votes (poll_id int, voter text, choice text, PRIMARY KEY (poll_id, voter));
    CREATE TABLE share_links (token text PRIMARY KEY, poll_id int, owner_id text);
    CREATE TABLE comments (id text PRIMARY KEY, depot_id int, author_id text, body text);";

const QUERIES: &str = "
-- name: tally
SELECT choice, count(*) FROM votes
WHERE poll_id IN (SELECT id FROM polls WHERE depot_id = :auth_depot_id) GROUP BY choice;
-- name: turnout
SELECT count(*) FROM votes v JOIN polls p ON p.id = v.poll_id
WHERE p.depot_id = :auth_depot_id GROUP BY p.private_note;
-- name: shared_polls
SELECT id, title FROM polls p
WHERE depot_id = :auth_depot_id AND EXISTS (
    SELECT FROM share_links l JOIN people o ON o.id = l.owner_id WHERE l.poll_id = p.id);
-- name: comments_by_country
SELECT c.body, a.country FROM comments c LEFT JOIN people a ON a.id = c.author_id
WHERE c.depot_id = :auth_depot_id AND c.body < 'body 2';
-- name: first_comments
SELECT body FROM comments WHERE depot_id = :auth_depot_id ORDER BY body LIMIT 3;
-- name: all_comments
SELECT body FROM comments WHERE depot_id = :auth_depot_id ORDER BY body;
-- name: foreign_poll
SELECT id FROM polls
WHERE id = 100 AND private_note::boolean AND depot_id = ANY (CAST(:auth_depot_ids AS int[]));
-- name: foreign_alternative
SELECT id FROM polls
WHERE id = 100 AND (private_note::boolean AND depot_id = :auth_depot_id OR title = '' AND depot_id = ANY (CAST(:auth_depot_ids AS int[])));
-- name: foreign_root
SELECT p.id FROM polls p JOIN polls owner ON owner.id = p.id
WHERE p.id = 100 AND p.private_note::boolean AND owner.depot_id = :auth_depot_id;
-- name: foreign_witness
SELECT id FROM polls p
WHERE id = 100 AND EXISTS (SELECT FROM polls w WHERE w.id = p.id AND w.private_note::boolean)
  AND EXISTS (SELECT FROM polls owner WHERE owner.id = p.id AND owner.depot_id = :auth_depot_id);
-- name: foreign_claim_cast
SELECT p.id FROM polls p JOIN polls owner ON owner.id = p.id
WHERE p.id = 100 AND p.private_note::boolean = (:auth_depot_id > 0) AND owner.depot_id = :auth_depot_id;
-- name: foreign_generated
SELECT id FROM polls WHERE id = 100 AND private_note::boolean AND depot_number = ANY (CAST(:auth_depot_ids AS smallint[]));
-- name: first_poll
-- access: public
SELECT id, title FROM polls ORDER BY id LIMIT 1;
-- name: first_poll_of_role
SELECT id, title FROM polls WHERE :auth_depot_id = 3 ORDER BY id LIMIT 1;
-- name: first_listed_poll
-- unrestricted: polls
SELECT id, title FROM polls WHERE depot_id = :auth_depot_id OR title <> '' ORDER BY id LIMIT 1;
-- name: matching_polls
SELECT id FROM polls
WHERE id = 100 AND private_note LIKE :pattern AND depot_id = ANY (CAST(:auth_depot_ids AS int[]));
-- name: failing_polls
SELECT id FROM polls WHERE depot_id = :auth_depot_id AND private_note::integer > 0;";

const MUTATIONS: &str = "
-- name: rename_poll
UPDATE polls SET title = 'New'
WHERE id = :poll_id AND private_note::boolean AND depot_id = ANY (CAST(:auth_depot_ids AS int[]));
-- name: count_note
UPDATE polls SET title = CAST(private_note AS integer) WHERE id = :poll_id AND depot_id = :auth_depot_id;";

const RESULT_QUERIES: [&str; 15] = [
    "foreign_claim_cast",
    "foreign_generated",
    "first_poll_of_role",
    "first_listed_poll",
    "foreign_alternative",
    "foreign_root",
    "foreign_witness",
    "first_poll",
    "tally",
    "turnout",
    "shared_polls",
    "comments_by_country",
    "first_comments",
    "all_comments",
    "foreign_poll",
];

/// The SQL that replaces all rows. Depot 3 is the device's tenant.
fn create_rows_sql(readable_seed: u64, hidden_seed: u64) -> String {
    let mut readable = StdRng::seed_from_u64(readable_seed);
    let mut hidden = StdRng::seed_from_u64(hidden_seed);
    let create_secret = |rng: &mut StdRng| format!("{MARKER}{:016x}", rng.random::<u64>());
    let mut sql = "TRUNCATE people, polls, votes, share_links, comments;".to_owned();
    // Which of the two people of a country wrote a comment is hidden too.
    let people: Vec<String> = (0..6).map(|_| create_secret(&mut hidden)).collect();
    for (index, id) in people.iter().enumerate() {
        let email = create_secret(&mut hidden);
        sql += &format!("INSERT INTO people VALUES ('{id}', 'country {}', '{email}');", index / 2);
    }
    for (depot_id, first_poll_id) in [(3, 1), (4, 100)] {
        let mut foreign = StdRng::from_rng(&mut hidden);
        let shape = if depot_id == 3 { &mut readable } else { &mut foreign };
        let label = if depot_id == 3 { "" } else { MARKER };
        for id in first_poll_id..first_poll_id + shape.random_range(3..6) {
            // In one database of a pair, the other tenant's notes are valid booleans.
            let is_boolean = depot_id == 4 && hidden_seed.is_multiple_of(2);
            let note = if is_boolean { "true".to_owned() } else { create_secret(&mut hidden) };
            sql += &format!(
                "INSERT INTO polls VALUES ({id}, {depot_id}, '{label}poll {id}', '{note}');"
            );
            for _ in 0..shape.random_range(1..10) {
                let (voter, choice) = (create_secret(&mut hidden), shape.random_range(0..3));
                sql += &format!(
                    "INSERT INTO votes VALUES ({id}, '{voter}', '{label}choice {choice}');"
                );
            }
            let is_shared = id == first_poll_id || shape.random_bool(0.5);
            for _ in 0..usize::from(is_shared) * hidden.random_range(1..4) {
                let (token, owner) =
                    (create_secret(&mut hidden), people.choose(&mut hidden).unwrap());
                sql += &format!("INSERT INTO share_links VALUES ('{token}', {id}, '{owner}');");
            }
        }
        for number in 0..shape.random_range(60..80) {
            let author = &people[2 * shape.random_range(0..3) + hidden.random_range(0..2)];
            let id = create_secret(&mut hidden);
            sql += &format!(
                "INSERT INTO comments VALUES ('{id}', {depot_id}, '{author}', '{label}body {number}');"
            );
        }
    }
    sql
}

/// No selected column is a UUID, so each UUID is a hash.
fn remove_hashes(value: &Value) -> Value {
    match value {
        Value::Uuid(_) => Value::Unknown,
        Value::Array(elements) => Value::Array(elements.iter().map(remove_hashes).collect()),
        other => other.clone(),
    }
}

#[derive(Debug, Default, PartialEq)]
struct Observation {
    results: Vec<Json>,
    /// The entries of each subscription's first membership, in the order in which they were sent.
    entries: BTreeMap<u32, Vec<Vec<Value>>>,
    error: String,
    rejections: Vec<Json>,
}

/// `number` names the device, which has a new store.
fn observe_device(cluster: &Cluster, number: u64) -> Observation {
    let mut options = cluster.get_device_options(number);
    options.token = Some(cluster.create_token(number, json!({"depot_id": 3, "depot_ids": [3]})));
    let mut device = DeviceProcess::start(options);
    let mut observation = Observation::default();
    for query in RESULT_QUERIES {
        device.subscribe(query, json!({}));
        device.wait_until(query, |device, _| device.get_result(query)["status"] == "current");
        let mut rows = device.get_result(query)["rows"].as_array().unwrap().clone();
        // Without ORDER BY, the order of a result follows the hashes.
        rows.sort_by_key(Json::to_string);
        observation.results.push(rows.into());
    }
    assert!(device.get_result("all_comments")["revision"].is_u64(), "it is a large set");
    device.subscribe("failing_polls", json!({}));
    observation.error = device.wait_for_query_error("failing_polls");
    // PostgreSQL reports this pattern only for a text that begins with its letter.
    device.subscribe("matching_polls", json!({"pattern": "t\\"}));
    observation.error += &device.wait_for_query_error("matching_polls");
    for (mutation, poll_id) in [("rename_poll", 1), ("rename_poll", 100), ("count_note", 1)] {
        device.mutate(mutation, json!({"poll_id": poll_id}));
    }
    device.wait_for_verdicts();
    let rejections = device.get_rejections().into_iter();
    observation.rejections =
        rejections.map(|rejection| json!([rejection["code"], rejection["reason"]])).collect();
    assert_eq!(observation.rejections.len(), 3);
    device.kill();

    let mut outputs = vec![json!(device.events).to_string().into_bytes()];
    let store_name = device.options.store_path.to_str().unwrap();
    for file in std::fs::read_dir(device.options.store_path.parent().unwrap()).unwrap() {
        let path = file.unwrap().path();
        if path.to_str().unwrap().starts_with(store_name) {
            outputs.push(std::fs::read(path).unwrap());
        }
    }
    let has_text = |text: &str| outputs[1..].iter().any(|bytes| contains_text(bytes, text));
    assert!(has_text("choice "), "the store's files can be searched");
    assert!(!outputs.iter().any(|bytes| contains_text(bytes, MARKER)));
    for message in cluster.nodes[0].proxy.take_traffic().from_node {
        let ServerMessage::Checkpoint(checkpoint) = message else { continue };
        for update in checkpoint.updates {
            let MembershipChange::Replace(entries) = update.change else { continue };
            let entries = entries.iter().map(|entry| decode_row(entry).unwrap());
            let entries = entries.map(|entry| entry.iter().map(remove_hashes).collect());
            observation.entries.entry(update.id).or_insert(entries.collect());
        }
    }
    observation
}

fn contains_text(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(&format!("{SCHEMA}{}", create_rows_sql(0, 0)));
    expect_success(cluster.try_deployment(QUERIES, MUTATIONS, &["--keep-old"]));
    (0..node_count).for_each(|_| cluster.add_node(|config| config.limits.set_row_count = 50));
    cluster
}

#[test]
fn device_gets_the_same_from_databases_that_differ_only_in_what_it_may_not_read() {
    let cluster = start_cluster(1);
    let first_seed = std::env::var("MUSTER_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    for seed in first_seed..first_seed + 3 {
        let [first, second] = [2 * seed, 2 * seed + 1].map(|hidden_seed| {
            cluster.run_sql(&create_rows_sql(seed, hidden_seed));
            observe_device(&cluster, 10 + hidden_seed)
        });
        assert_eq!(first.entries.len(), RESULT_QUERIES.len() - 1);
        assert_eq!(first, second, "seed {seed}");
    }
}

#[test]
fn streamed_row_of_another_tenant_fails_no_query() {
    let cluster = start_cluster(1);
    let mut options = cluster.get_device_options(1);
    options.token = Some(cluster.create_token(1, json!({"depot_id": 3, "depot_ids": [3]})));
    let mut device = DeviceProcess::start(options);
    let queries = RESULT_QUERIES.iter().filter(|name| name.starts_with("foreign_"));
    for query in queries.clone().chain(&["first_poll"]) {
        device.subscribe(query, json!({}));
        device.wait_until(query, |device, _| device.get_result(query)["status"] == "current");
    }
    cluster.run_sql(&format!("UPDATE polls SET private_note = '{MARKER}', title = 'changed'"));
    device.wait_for_rows("first_poll", json!([{"id": 1, "title": "changed"}]));
    cluster.run_sql("UPDATE polls SET private_note = 'true', depot_id = 3");
    queries.for_each(|query| device.wait_for_rows(query, json!([{"id": 100}])));
    assert!(!json!(device.events).to_string().contains("not a valid"));
}

#[test]
fn error_of_a_streamed_row_quotes_no_value() {
    let cluster = start_cluster(1);
    cluster.run_sql("UPDATE polls SET private_note = '1'; DELETE FROM polls WHERE id > 1");
    let mut device = DeviceProcess::start(cluster.get_device_options(1));
    device.subscribe("failing_polls", json!({}));
    device.wait_for_rows("failing_polls", json!([{"id": 1}]));
    cluster.run_sql(&format!("UPDATE polls SET private_note = '{MARKER}'"));
    assert_contains(&device.wait_for_query_error("failing_polls"), "not a valid integer");
    assert!(!json!(device.events).to_string().contains(MARKER));
}

#[test]
fn hashed_views_are_equal_on_all_nodes_and_follow_changes() {
    let mut cluster = start_cluster(2);
    let queries = ["tally", "shared_polls", "comments_by_country", "all_comments"];
    let mut options = cluster.get_device_options(1);
    options.urls.truncate(1);
    let mut device = DeviceProcess::start(options);
    queries.iter().for_each(|query| device.subscribe(query, json!({})));
    cluster.run_sql(
        "DELETE FROM comments WHERE body <> 'body 1'; UPDATE comments SET body = 'changed';
         UPDATE votes SET choice = 'all'; DELETE FROM votes WHERE poll_id > 1;
         DELETE FROM share_links WHERE poll_id > 1",
    );
    let vote_count: u64 = cluster.run_sql("SELECT count(*) FROM votes").parse().unwrap();
    let wait_for_results = |device: &mut DeviceProcess| {
        device.wait_for_rows("tally", json!([{"choice": "all", "count": vote_count}]));
        device.wait_for_rows("shared_polls", json!([{"id": 1, "title": "poll 1"}]));
        device.wait_for_rows("all_comments", json!([{"body": "changed"}]));
    };
    wait_for_results(&mut device);
    assert_contains(&cluster.run_command(&["verify"]), " 0 different");

    // With equal digests, the other node confirms the stored results without sending an entry.
    device.stop();
    cluster.nodes[0].process.stop().unwrap();
    cluster.nodes[1].proxy.take_traffic();
    device.options.urls = vec![cluster.nodes[1].get_url()];
    device.restart(true);
    wait_for_results(&mut device);
    for message in cluster.nodes[1].proxy.take_traffic().from_node {
        let ServerMessage::Checkpoint(checkpoint) = message else { continue };
        assert!(checkpoint.updates.len() <= 1, "only the former large set may be sent again");
    }
}

#[test]
fn count_shows_a_write_at_once_and_awaits_confirmation_only_if_its_keys_are_hashed() {
    let mut cluster = Cluster::start(0);
    let sql = "SELECT count(*) FROM jobs WHERE technician_id = :auth_technician_id AND status = 'assigned';";
    cluster.deploy_extra_definitions(
        &format!("-- name: hashed\n{sql}\n-- name: declared\n-- keys: jobs\n{sql}"),
        "",
    );
    cluster.add_node(|_| {});
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    let read_counts = |device: &DeviceProcess| {
        let read_count =
            |item: &Json| json!([item["rows"][0]["count"], item["is_awaiting_confirmation"]]);
        json!(["hashed", "declared"].map(|query| read_count(device.get_result(query))))
    };
    for query in ["hashed", "declared"] {
        device.subscribe(query, json!({}));
        device.wait_for_rows(query, json!([{"count": 2}]));
    }
    device.set_online(false);
    device.start_job(2);
    assert_eq!(read_counts(&device), json!([[1, true], [1, false]]));
    device.set_online(true);
    device.wait_until("the write is confirmed", |device, _| {
        read_counts(device) == json!([[1, false], [1, false]])
    });
}

#[test]
fn writes_to_the_other_tables_of_a_query_with_hashed_keys_show_at_once() {
    let mut cluster = Cluster::start(0);
    cluster.deploy_extra_definitions(
        "-- name: job_sites
         SELECT j.id, j.status, s.name, a.model FROM jobs j JOIN sites s ON s.id = j.site_id
         LEFT JOIN assets a ON a.id = j.asset_id
         WHERE j.technician_id = :auth_technician_id AND j.status IN ('assigned', 'in_progress')
           AND EXISTS (SELECT FROM job_tasks WHERE job_id = j.id)
         ORDER BY j.id;
         -- name: started_sites
         SELECT name FROM job_sites WHERE status = 'in_progress';",
        "",
    );
    cluster.add_node(|_| {});
    let mut device = cluster.start_device(1, &[JOB_DETAILS]);
    device.subscribe("job_sites", json!({}));
    device.subscribe("started_sites", json!({}));
    device.wait_for_rows("started_sites", json!([{"name": "Site 3"}]));
    let create_row = |number, status| json!({"id": make_id(number), "status": status, "name": "Site 3", "model": "B3"});
    let expected = json!([create_row(2, "in_progress"), create_row(3, "assigned")]);
    device.set_online(false);
    device.start_job(2);
    device.close_job(1);
    for _ in 0..2 {
        assert_eq!(device.get_result("job_sites")["rows"], expected);
        assert_eq!(device.get_result("started_sites")["rows"], json!([{"name": "Site 3"}]));
        // No hash is taken for the site's key in another query.
        assert_eq!(device.get_result(JOB_DETAILS)["rows"][0]["site_id"], 3);
        device.restart(false);
    }
    device.set_online(true);
    device.wait_for_verdicts();
    assert_eq!(device.get_rejections(), [] as [Json; 0]);
    device.wait_for_rows("job_sites", expected);
}
