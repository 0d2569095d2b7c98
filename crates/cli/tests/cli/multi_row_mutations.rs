//! Mutations over the elements of arguments, and with `WITH`, against the same SQL run directly in PostgreSQL.

use rand::prelude::*;

use crate::harness::*;
use crate::mutation_forms::{compute_results, start_cards, wait_for_results};

const ARE_NEW: &str = "NOT EXISTS (SELECT FROM cards WHERE id = ANY (:ids::int[]))";
const ARE_OWN: &str = ":ids::int[] <@ ARRAY (SELECT id FROM cards WHERE depot_id = 3)";
const ITEMS: &str = "unnest(:ids::int[], :amounts::int[]) AS item (id, amount)";

/// Each statement, with whether a device predicts it and the condition under which it is applied.
const CASES: &[(&str, bool, &str)] = &[
    ("INSERT INTO cards (id, depot_id, board, points) SELECT id, :auth_depot_id, :board, amount FROM ITEMS", true, ARE_NEW),
    ("INSERT INTO cards (id, depot_id, board, points) SELECT id, :auth_depot_id, :board, number
      FROM unnest(:ids::int[]) WITH ORDINALITY AS item (id, number)", true, ARE_NEW),
    ("INSERT INTO cards (id, depot_id, board, points) SELECT id, :auth_depot_id, 1, amount
      FROM jsonb_to_recordset(:items) AS item (id int, amount int)", true, ARE_NEW),
    ("INSERT INTO cards (id, depot_id, board, points) SELECT (item ->> 'id')::int, :auth_depot_id, 1, (item ->> 'amount')::int
      FROM jsonb_array_elements(:items) AS item", false, ARE_NEW),
    ("INSERT INTO tallies (depot_id, board, points) SELECT :auth_depot_id, id, amount FROM ITEMS
      ON CONFLICT (depot_id, board) DO UPDATE SET points = tallies.points + excluded.points", true, "true"),
    ("INSERT INTO tallies (depot_id, board, points) SELECT :auth_depot_id, id, amount FROM ITEMS ON CONFLICT DO NOTHING", true, "true"),
    ("INSERT INTO tallies (depot_id, board, points) SELECT depot_id, item.id + 10, amount
      FROM ITEMS JOIN cards ON cards.id = item.id WHERE depot_id = :auth_depot_id", false, ARE_OWN),
    ("-- rows: any\nINSERT INTO tallies (depot_id, board, points) SELECT :auth_depot_id, id + 10, amount FROM ITEMS WHERE amount > 4", false, "true"),
    ("UPDATE cards SET points = points + amount FROM ITEMS WHERE cards.id = item.id AND depot_id = :auth_depot_id", true, ARE_OWN),
    ("-- rows: any\nUPDATE cards SET points = amount FROM ITEMS
      WHERE cards.id = item.id AND depot_id = :auth_depot_id AND points < amount", false, "true"),
    ("DELETE FROM cards USING unnest(:ids::int[]) AS item (id) WHERE cards.id = item.id AND depot_id = :auth_depot_id", true, ARE_OWN),
    ("WITH used AS (SELECT board FROM tallies WHERE depot_id = :auth_depot_id)
      UPDATE cards SET is_done = true WHERE depot_id = :auth_depot_id AND board IN (SELECT board FROM used)", false, "true"),
    ("WITH total (amount) AS (SELECT count(*) FROM cards WHERE depot_id = :auth_depot_id AND NOT is_done)
      INSERT INTO tallies (depot_id, board, points) SELECT :auth_depot_id, 20, amount FROM total", false, "true"),
    ("-- rows: any\nWITH lowest AS (SELECT id FROM cards WHERE depot_id = :auth_depot_id ORDER BY points, id LIMIT 2)
      DELETE FROM cards USING lowest WHERE cards.id = lowest.id AND depot_id = :auth_depot_id", false, "true"),
    ("WITH changed AS (UPDATE cards SET points = points + 1 WHERE id = :card_id AND depot_id = :auth_depot_id RETURNING board, points)
      INSERT INTO tallies (depot_id, board, points) SELECT :auth_depot_id, 20, points FROM changed",
     false, "EXISTS (SELECT FROM cards WHERE id = :card_id AND depot_id = 3)"),
    ("WITH card AS (INSERT INTO cards (id, depot_id, board, points) VALUES (:card_id, :auth_depot_id, :board, 1) RETURNING id, depot_id)
      INSERT INTO tallies (depot_id, board, points) SELECT card.depot_id, item.id + 10, card.id FROM card, ITEMS WHERE card.depot_id = :auth_depot_id",
     false, "NOT EXISTS (SELECT FROM cards WHERE id = :card_id)"),
    ("WITH deleted AS (DELETE FROM tallies WHERE depot_id = :auth_depot_id AND points > 4)
      UPDATE cards SET points = 0 WHERE depot_id = :auth_depot_id AND board = :board", true, "true"),
];

/// `sql` with the members of `values` as literals.
fn bind_values(sql: &str, values: &Json) -> String {
    let sql = sql.replace(":auth_depot_id", "3");
    values.as_object().unwrap().iter().fold(sql, |sql, (name, value)| {
        let literal = match name.as_str() {
            "ids" | "amounts" => format!("ARRAY{value}"),
            "items" => format!("'{value}'"),
            _ => value.to_string(),
        };
        sql.replace(&format!(":{name}"), &literal)
    })
}

/// Replaces the rows with random ones. The card 6 is another depot's.
fn reset_rows(cluster: &Cluster, rng: &mut StdRng) {
    let mut sql =
        "DELETE FROM cards; DELETE FROM tallies; INSERT INTO cards VALUES (6, 4, 1, 1);".to_owned();
    let share = *[0.1, 0.5, 0.95].choose(rng).unwrap();
    for id in 0..6 {
        let (board, points, is_done) =
            (rng.random_range(0..3), rng.random_range(0..9), rng.random_bool(0.4));
        sql += &match rng.random_bool(share) {
            true => format!("INSERT INTO cards VALUES ({id}, 3, {board}, {points}, {is_done});"),
            false => format!("INSERT INTO tallies VALUES (DEFAULT, 3, {id}, {points});"),
        };
    }
    cluster.run_sql(&format!("BEGIN; {sql} COMMIT"));
}

#[test]
fn elements_and_with_clauses_show_and_store_what_postgresql_does() {
    let statements = Vec::from_iter(CASES.iter().map(|case| case.0.replace("ITEMS", ITEMS)));
    let definitions = statements
        .iter()
        .enumerate()
        .map(|(index, sql)| format!("-- name: case_{index}\n{sql};\n"));
    let (cluster, mut device) = start_cards(&String::from_iter(definitions));
    let seed = std::env::var("MUSTER_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let rng = &mut StdRng::seed_from_u64(seed);
    for (index, element_count) in
        (0..CASES.len()).flat_map(|index| [0, 2, 3].map(|count| (index, count)))
    {
        reset_rows(&cluster, rng);
        let previous = compute_results(&cluster, "");
        wait_for_results(&mut device, &previous);
        let mut ids = Vec::from_iter(0..7);
        ids.shuffle(rng);
        ids.truncate(element_count);
        let amounts = Vec::from_iter(ids.iter().map(|_| rng.random_range(0..9)));
        let items = Vec::from_iter(
            ids.iter().zip(&amounts).map(|(id, amount)| json!({"id": id, "amount": amount})),
        );
        let mut values = json!({
            "ids": ids, "amounts": amounts, "items": items, "board": rng.random_range(0..3), "card_id": rng.random_range(0..7),
        });
        let (sql, (_, is_predicted, condition)) =
            (bind_values(&statements[index], &values), CASES[index]);
        let is_applied =
            cluster.run_sql(&bind_values(&format!("SELECT {condition}"), &values)) == "t";
        let expected = if is_applied { compute_results(&cluster, &sql) } else { previous };

        device.set_online(false);
        values
            .as_object_mut()
            .unwrap()
            .retain(|name, _| statements[index].contains(&format!(":{name}")));
        let mutation_id = device.mutate(&format!("case_{index}"), values);
        for (name, rows) in expected.as_object().unwrap().iter().filter(|_| is_applied) {
            let result = device.get_result(name);
            let is_excused = !is_predicted && result["is_awaiting_confirmation"] == true;
            assert!(
                result["rows"] == *rows || is_excused,
                "{sql}\nexpected {rows}\nfound {result}"
            );
        }
        device.set_online(true);
        device.wait_for_verdicts();
        let verdict = device.request(json!({"op": "get_verdict", "mutation_id": mutation_id}));
        assert_eq!(verdict["verdict"] == "applied", is_applied, "{sql}\n{verdict}");
        assert_eq!(compute_results(&cluster, ""), expected, "{sql}");
        wait_for_results(&mut device, &expected);
    }
}

#[test]
fn invalid_elements_are_refused_or_rejected_and_never_wait() {
    let mutations =
        format!("-- name: insert_items\n{};\n-- name: insert_arrays\n{};", CASES[2].0, CASES[0].0);
    let (cluster, mut device) = start_cards(&mutations.replace("ITEMS", ITEMS));
    wait_for_results(&mut device, &compute_results(&cluster, ""));
    for items in [json!({"id": 1}), json!([1])] {
        let request = json!({"op": "mutate", "mutation": "insert_items", "args": {"items": items}});
        assert_eq!(device.try_request(request)["error"]["code"], "invalid_arguments");
    }
    for item in [
        json!({"id": "one", "amount": 1}),
        json!({"id": 2}),
        json!({"id": 2, "amount": 1000}),
        json!({"id": 1, "amount": 1}),
    ] {
        device.mutate("insert_items", json!({"items": [{"id": 1, "amount": 1}, item]}));
    }
    device.mutate("insert_arrays", json!({"ids": [1, 2], "amounts": [1], "board": 1}));
    device.mutate("insert_arrays", json!({"ids": null, "amounts": null, "board": 1}));
    // A device does not predict as many.
    let ids = Vec::from_iter(100..1600);
    device.mutate("insert_arrays", json!({"amounts": vec![1; ids.len()], "ids": ids, "board": 1}));
    device.wait_for_verdicts();
    let codes =
        Json::from_iter(device.get_rejections().iter().map(|rejection| rejection["code"].clone()));
    assert_eq!(codes, json!(["22P02", "23502", "23514", "23505", "23502", "no_row"]));
    assert_eq!(cluster.run_sql("SELECT count(*) FROM cards"), "1500");
}

/// Each `expect_` compares the points that one of the others, which are all rejected, would have given card 1.
const DEPENDENT_MUTATIONS: &str = "
-- name: set_by_key
UPDATE cards SET points = 5 WHERE id = :id AND depot_id = :auth_depot_id;
UPDATE cards SET points = 5 WHERE id = 9 AND depot_id = :auth_depot_id;
-- name: set_by_elements
UPDATE cards SET points = 5 FROM unnest(:ids::int[]) AS item (id) WHERE cards.id = item.id AND depot_id = :auth_depot_id;
-- name: set_by_with
WITH changed AS (UPDATE cards SET points = 5 WHERE id = :id AND depot_id = :auth_depot_id RETURNING id)
INSERT INTO tallies (depot_id, board, points) SELECT :auth_depot_id, 1, NULL FROM changed;
-- name: set_after_select
SELECT 1 FROM cards WHERE id = 9 AND depot_id = :auth_depot_id;
UPDATE cards SET points = 5 WHERE id = :id AND depot_id = :auth_depot_id;
-- name: insert_elements
INSERT INTO cards (id, depot_id, board, points) SELECT id, :auth_depot_id, 1, 5 FROM unnest(:ids::int[]) AS item (id);
-- name: expect_by_key
UPDATE cards SET is_done = true WHERE id = :id AND depot_id = :auth_depot_id AND points = :points;
-- name: expect_by_elements
UPDATE cards SET is_done = true FROM unnest(:ids::int[], :amounts::int[]) AS item (id, amount)
WHERE cards.id = item.id AND depot_id = :auth_depot_id AND points = amount;
-- name: expect_by_with
WITH card AS (SELECT id, points FROM cards WHERE id = :id AND depot_id = :auth_depot_id)
INSERT INTO tallies (depot_id, board, points) SELECT :auth_depot_id, id, 0 FROM card WHERE points = :points;
-- name: expect_by_select
SELECT 1 FROM cards WHERE id = :id AND depot_id = :auth_depot_id AND points = :points;
UPDATE cards SET is_done = true WHERE id = :id AND depot_id = :auth_depot_id;";

#[test]
fn guard_in_each_form_depends_on_a_rejected_write_in_each_form() {
    let (cluster, mut device) = start_cards(DEPENDENT_MUTATIONS);
    for writer in
        ["set_by_key", "set_by_elements", "set_by_with", "set_after_select", "insert_elements"]
    {
        for guard in ["expect_by_key", "expect_by_elements", "expect_by_with", "expect_by_select"] {
            cluster.run_sql("DELETE FROM cards; DELETE FROM tallies; INSERT INTO cards VALUES (1, 3, 1, 4), (2, 3, 1, 5)");
            if writer == "insert_elements" {
                cluster.run_sql("DELETE FROM cards WHERE id = 1");
            }
            wait_for_results(&mut device, &compute_results(&cluster, ""));
            device.set_online(false);
            device.mutate(
                writer,
                if writer.ends_with("elements") {
                    json!({"ids": [1, 9]})
                } else {
                    json!({"id": 1})
                },
            );
            let mutation_ids = [1, 2].map(|id| match guard.ends_with("elements") {
                true => device.mutate(guard, json!({"ids": [id], "amounts": [5]})),
                false => device.mutate(guard, json!({"id": id, "points": 5})),
            });
            cluster.run_sql(
                "INSERT INTO cards VALUES (1, 3, 1, 5) ON CONFLICT (id) DO UPDATE SET points = 5",
            );
            device.set_online(true);
            device.wait_for_verdicts();
            let [dependent, other] = mutation_ids
                .map(|id| device.request(json!({"op": "get_verdict", "mutation_id": id})));
            assert_eq!(dependent["code"], "dependency_rejected", "{writer}, {guard}");
            // A guard over elements counts as one of every row.
            assert!(
                other["verdict"] == "applied" || guard.ends_with("elements"),
                "{writer}, {guard}: {other}"
            );
        }
    }
}

#[test]
fn guard_by_itself_and_elements_run_under_changed_claims_and_types() {
    let (cluster, mut device) = start_cards(DEPENDENT_MUTATIONS);
    cluster.run_sql("INSERT INTO cards VALUES (1, 3, 1, 5), (2, 3, 1, 5)");
    wait_for_results(&mut device, &compute_results(&cluster, ""));
    device.set_online(false);
    device.mutate("expect_by_select", json!({"id": 1, "points": 5}));
    device.mutate("insert_elements", json!({"ids": [3, 4]}));
    device.set_token(cluster.create_token(1, json!({"depot_id": 4})));
    device.set_online(true);
    device.wait_for_verdicts();

    cluster.run_sql("ALTER TABLE cards ALTER points TYPE bigint; UPDATE cards SET depot_id = 4");
    device.mutate("expect_by_select", json!({"id": 2, "points": 5}));
    device.mutate("insert_elements", json!({"ids": [5, 6]}));
    device.wait_for_verdicts();
    device.mutate("set_by_elements", json!({"ids": [5, 9]}));
    device.wait_for_verdicts();
    let codes =
        Json::from_iter(device.get_rejections().iter().map(|rejection| rejection["code"].clone()));
    assert_eq!(codes, json!(["claims_changed", "claims_changed", "no_row"]));
    let sql = "SELECT string_agg(concat(id, is_done), ' ' ORDER BY id) FROM cards";
    assert_eq!(cluster.run_sql(sql), "1f 2t 5f 6f");
}
