//! Upserts, statements on many rows and calls, against the same SQL run directly in PostgreSQL.

use muster_catalog::{rewrite_parameters, split_definitions};
use rand::prelude::*;

use crate::harness::*;

const SCHEMA: &str = include_str!("../applications/cards/schema.sql");

const QUERIES: &str = include_str!("../applications/cards/queries.sql");

/// A device that has all rows can prove the effect of those up to `PROVABLE_COUNT`, and guesses the
/// effect of those up to `PREDICTED_COUNT`.
pub const MUTATIONS: &str = include_str!("../applications/cards/mutations.sql");
const PROVABLE_COUNT: usize = 5;
const PREDICTED_COUNT: usize = 10;

/// The statements of `sql` with the integers of `values` in place of its parameters.
fn bind_sql(sql: &str, values: &Json) -> String {
    let rewritten = rewrite_parameters(sql).unwrap();
    let names = rewritten.parameter_names.iter().zip(1..);
    names.fold(rewritten.statements.join(";"), |sql, (name, number)| {
        sql.replace(&format!("${number}"), &values.get(name).unwrap_or(&json!(3)).to_string())
    })
}

/// The rows of each query after `sql`, which is rolled back and which no constraint rejects.
pub fn compute_results(cluster: &Cluster, sql: &str) -> Json {
    let results = split_definitions(QUERIES).into_iter().map(|query| {
        let sql = bind_sql(&query.sql, &json!({}));
        format!("'{}', (SELECT coalesce(jsonb_agg(r), '[]') FROM ({sql}) AS r)", query.name)
    });
    let output = cluster.run_sql(&format!(
        "BEGIN; ALTER TABLE cards DROP CONSTRAINT cards_points_check; {sql};
         SELECT jsonb_build_object({}); ROLLBACK",
        Vec::from_iter(results).join(", ")
    ));
    serde_json::from_str(output.lines().last().unwrap()).unwrap()
}

/// A node with `mutations_sql`, and a device that is subscribed to every query.
pub fn start_cards(mutations_sql: &str) -> (Cluster, DeviceProcess) {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(SCHEMA);
    expect_success(cluster.try_deployment(QUERIES, mutations_sql, &["--keep-old"]));
    cluster.add_node(|_| {});
    let mut device = DeviceProcess::start(cluster.get_device_options(1));
    split_definitions(QUERIES).iter().for_each(|query| device.subscribe(&query.name, json!({})));
    (cluster, device)
}

pub fn wait_for_results(device: &mut DeviceProcess, expected: &Json) {
    device.wait_until(&format!("the results are {expected}"), |device, _| {
        expected.as_object().unwrap().iter().all(|(name, rows)| {
            let result = device.get_result(name);
            result["rows"] == *rows
                && result["is_awaiting_confirmation"] == false
                && result["status"] == "current"
        })
    });
}

/// Makes offline calls of the definitions with `indexes`. Results must be right after the first
/// `exact_count`, and right or awaiting confirmation after the others.
fn run_history(
    cluster: &Cluster,
    device: &mut DeviceProcess,
    rng: &mut StdRng,
    indexes: &[usize],
    exact_count: usize,
) {
    let mut reset_sql =
        "DELETE FROM cards; DELETE FROM tallies; INSERT INTO cards VALUES (99, 4, 1, 1);"
            .to_owned();
    for id in 0..6 {
        let (board, points, is_done) =
            (rng.random_range(0..3), rng.random_range(0..9), rng.random_bool(0.4));
        if rng.random_bool(0.6) {
            reset_sql +=
                &format!("INSERT INTO cards VALUES ({id}, 3, {board}, {points}, {is_done});");
        } else {
            reset_sql += &format!("INSERT INTO tallies VALUES (DEFAULT, 3, {id}, {points});");
        }
    }
    cluster.run_sql(&format!("BEGIN; {reset_sql} COMMIT"));
    wait_for_results(device, &compute_results(cluster, ""));
    device.set_online(false);
    let definitions = split_definitions(MUTATIONS);
    let (mut pending_sql, mut writes) = (String::new(), Vec::new());
    for (step, definition) in indexes.iter().map(|&index| &definitions[index]).enumerate() {
        let mut values = json!({
            "id": rng.random_range(0..6), "new_id": 10 + step, "board": rng.random_range(0..3), "points": rng.random_range(0..9),
        });
        values
            .as_object_mut()
            .unwrap()
            .retain(|name, _| definition.sql.contains(&format!(":{name}")));
        let sql = bind_sql(&definition.sql, &values) + ";\n";
        pending_sql += &sql;
        writes.push((device.mutate(&definition.name, values), definition, sql));
        if rng.random_ratio(1, 8) {
            device.restart(false);
        }
        for (name, rows) in compute_results(cluster, &pending_sql).as_object().unwrap() {
            let result = device.get_result(name);
            let is_excused = step >= exact_count && result["is_awaiting_confirmation"] == true;
            assert!(
                result["rows"] == *rows || is_excused,
                "{reset_sql}\n{pending_sql}expected {rows}\nfound {result}"
            );
        }
    }
    device.set_online(true);
    device.wait_for_verdicts();
    let rejections = device.get_rejections();
    // A call after a rejection is in doubt, and so is a comparison after a rejected call.
    let (mut accepted_sql, mut has_rejection, mut has_rejected_call) =
        (String::new(), false, false);
    for (id, definition, sql) in writes {
        let code = rejections
            .iter()
            .find(|rejection| rejection["mutation_id"] == json!(id))
            .map(|rejection| &rejection["code"]);
        let is_call = sql.starts_with("select") || sql.starts_with("call");
        let is_expected = match code.and_then(Json::as_str) {
            Some("dependency_rejected") => has_rejection && is_call || has_rejected_call,
            code => code == definition.name.ends_with("fail").then_some("23514"),
        };
        assert!(is_expected, "{sql} has the code {code:?} in\n{pending_sql}");
        accepted_sql.extend(code.is_none().then_some(sql));
        has_rejection |= code.is_some();
        has_rejected_call |= code.is_some() && is_call;
    }
    let expected = compute_results(cluster, &format!("{reset_sql}{accepted_sql}"));
    assert_eq!(compute_results(cluster, ""), expected, "{reset_sql}\n{pending_sql}{rejections:?}");
    wait_for_results(device, &expected);
}

#[test]
fn generated_histories_show_and_store_what_postgresql_does() {
    let (cluster, mut device) = start_cards(MUTATIONS);
    let seed = std::env::var("MUSTER_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let rng = &mut StdRng::seed_from_u64(seed);
    let definition_count = split_definitions(MUTATIONS).len();
    for first in (0..definition_count).chain(PROVABLE_COUNT..PREDICTED_COUNT) {
        let (choice_count, exact_count) = match first {
            0..PROVABLE_COUNT => (PROVABLE_COUNT, usize::MAX),
            _ => (definition_count, usize::from(first < PREDICTED_COUNT)),
        };
        let indexes = Vec::from_iter(
            [first].into_iter().chain((0..5).map(|_| rng.random_range(0..choice_count))),
        );
        run_history(&cluster, &mut device, rng, &indexes, exact_count);
    }
}

#[test]
fn a_later_write_finds_a_pending_row_whose_key_the_server_generates() {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(SCHEMA);
    let deletion = "-- name: delete_tally\n-- rows: any\nDELETE FROM tallies WHERE depot_id = :auth_depot_id AND board = ANY (:boards)";
    expect_success(cluster.try_deployment(
        QUERIES,
        &[MUTATIONS, deletion].concat(),
        &["--keep-old"],
    ));
    cluster.add_node(|_| {});
    let mut device = DeviceProcess::start(cluster.get_device_options(1));
    device.subscribe("all_tallies", json!({}));
    device.wait_for_rows("all_tallies", json!([]));
    device.set_online(false);
    for (mutation, board) in [("raise_tally", 1), ("ensure_tally", 2), ("add_tally", 1)] {
        device.mutate(mutation, json!({"board": board, "points": 3}));
    }
    device.mutate("delete_tally", json!({"boards": [5, 2]}));
    let (expected, start) = (json!([{"board": 1, "points": 6}]), device.events.len());
    assert_eq!(device.get_result("all_tallies")["rows"], expected);
    device.restart(true);
    device.wait_for_verdicts();
    assert_eq!(
        device.get_history("all_tallies", start, |result| result["rows"].clone()),
        [expected]
    );
}
