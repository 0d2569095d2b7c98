//! Composed queries and delegated calls, where a comparison of results does not show the behaviour.

use crate::harness::*;

const SCHEMA: &str = "
    CREATE TABLE lists (id int PRIMARY KEY, technician_id int NOT NULL DEFAULT 1, title text NOT NULL, due_at timestamptz,
                        label text GENERATED ALWAYS AS (initcap(title)) STORED);
    CREATE TABLE items (id int PRIMARY KEY, list_id int NOT NULL REFERENCES lists, price int NOT NULL CHECK (price < 100));
    INSERT INTO lists (id, title, due_at) VALUES (1, 'one', '2001-01-01 02:00Z'), (2, 'two', '2999-01-01Z');
    INSERT INTO items VALUES (1, 1, 5)";
const MUTATIONS: &str = "
    -- name: add_list
    INSERT INTO lists (id, technician_id, title, due_at) VALUES (:id, :auth_technician_id, 'new', :due_at);
    -- name: add_item
    INSERT INTO items SELECT :id, id, :price FROM lists WHERE id = :list_id AND technician_id = :auth_technician_id;";
const TOTALS_SQL: &str = "
    SELECT l.id, sum(price) AS total FROM lists l LEFT JOIN items ON list_id = l.id
    WHERE technician_id = :auth_technician_id GROUP BY l.id ORDER BY l.id";

fn start_device(setup_sql: &str, query_sql: &str) -> (Cluster, DeviceProcess) {
    let mut cluster = Cluster::start_empty();
    cluster.run_sql(&format!("{SCHEMA}; {setup_sql}"));
    expect_success(cluster.try_deployment(&format!("-- name: shown\n{query_sql}"), MUTATIONS, &[]));
    cluster.add_node(|_| {});
    let mut device = DeviceProcess::start(cluster.get_device_options(1));
    device.subscribe("shown", json!({}));
    (cluster, device)
}

#[test]
fn a_total_follows_pending_writes_and_their_rejection() {
    let (_cluster, mut device) = start_device("", &format!("-- inputs: items\n{TOTALS_SQL}"));
    let create_rows = |totals: Json| {
        Json::from_iter(
            totals
                .as_array()
                .unwrap()
                .iter()
                .zip(1..)
                .map(|(total, id)| json!({"id": id, "total": total})),
        )
    };
    device.wait_for_rows("shown", create_rows(json!([5, null])));
    device.set_online(false);
    device.mutate("add_list", json!({"id": 3, "due_at": null}));
    for (id, list_id, price) in [(2, 1, 500), (3, 2, 7), (4, 3, 9)] {
        device.mutate("add_item", json!({"id": id, "list_id": list_id, "price": price}));
    }
    device.restart(false);
    assert_eq!(device.get_result("shown")["rows"], create_rows(json!([505, 7, 9])));
    device.set_online(true);
    device.wait_for_verdicts();
    assert_eq!(device.get_rejections().len(), 1);
    assert_eq!(device.get_result("shown")["rows"], create_rows(json!([5, 7, 9])));
}

#[test]
fn a_part_that_is_behind_holds_back_the_other_parts() {
    let (cluster, mut device) = start_device(
        "INSERT INTO lists VALUES (3, 2, 'three'); INSERT INTO items VALUES (2, 3, 7)",
        &format!(
            "-- inputs: items\n{TOTALS_SQL};\n-- name: plain\nSELECT id FROM lists WHERE technician_id = :auth_technician_id"
        ),
    );
    device.subscribe("plain", json!({}));
    let old_rows = json!([{"id": 1, "total": 5}, {"id": 2, "total": null}]);
    device.wait_for_rows("shown", old_rows.clone());
    cluster.run_with_table_locked("items", || {
        cluster.run_sql("UPDATE lists SET technician_id = 1");
        device.wait_for_rows("plain", json!([{"id": 1}, {"id": 2}, {"id": 3}]));
        assert_eq!(device.get_result("shown")["rows"], old_rows);
        device.restart(false);
        assert_eq!(device.get_result("shown")["rows"], old_rows);
        device.set_online(true);
    });
    device.wait_for_rows("shown", json!([old_rows[0], old_rows[1], {"id": 3, "total": 7}]));
}

#[test]
fn a_value_outside_the_result_stays_on_the_server_without_an_annotation() {
    let cluster = Cluster::start_empty();
    cluster.run_sql(SCHEMA);
    let own = "FROM lists WHERE technician_id = :auth_technician_id";
    for (sql, expected) in [
        (TOTALS_SQL.to_owned(), Some("items.price")),
        (format!("SELECT max(title) {own}"), Some("lists.title")),
        (format!("SELECT cardinality(array_agg(title)) {own}"), Some("lists.title")),
        (format!("SELECT array_agg(id ORDER BY due_at) {own}"), Some("lists.due_at")),
        (format!("SELECT title {own} GROUP BY title HAVING count(*) > 4"), Some("lists.title")),
        (format!("SELECT DISTINCT ON (due_at) title, due_at {own}"), Some("lists.title")),
        (
            format!(
                "SELECT id, (SELECT price FROM items WHERE list_id = lists.id LIMIT 1) AS price {own}"
            ),
            Some("items.price"),
        ),
        (
            format!(
                "SELECT title, (SELECT count(*) FROM items WHERE list_id = lists.id) AS n {own}"
            ),
            Some("lists.id"),
        ),
        (
            format!(
                "SELECT id, ARRAY(SELECT price FROM items WHERE list_id = lists.id) AS n {own} LIMIT 1"
            ),
            Some("items.price"),
        ),
        (
            format!(
                "SELECT id, ARRAY(SELECT price FROM items WHERE list_id = lists.id) AS n {own}"
            ),
            None,
        ),
        (format!("SELECT DISTINCT title {own} LIMIT :count"), None),
        (format!("SELECT id, rank() OVER (ORDER BY due_at) {own}"), Some("lists.due_at")),
        (format!("SELECT title {own} AND 1 < (SELECT count(*) {own})"), Some("lists.title")),
        (format!("SELECT count(*) FROM (SELECT DISTINCT title {own}) AS s"), Some("lists.title")),
        (
            format!("SELECT * FROM (SELECT title, count(*) {own} GROUP BY 1) AS s WHERE count > 4"),
            Some("lists.title"),
        ),
        (format!("SELECT title {own} UNION SELECT label {own} LIMIT 1"), Some("lists.title")),
        (format!("SELECT title {own} UNION SELECT label {own}"), None),
        (format!("WITH s AS (SELECT * {own}) SELECT title FROM s"), None),
    ] {
        let directory = cluster.write_application(&format!("-- name: shown\n{sql}"), "");
        let explanation = cluster.run_command(&["check", "--explain", directory.to_str().unwrap()]);
        assert_eq!(explanation.contains("shown: re-executed"), expected.is_some(), "{explanation}");
        if let Some(column) = expected {
            assert_contains(&explanation, &format!("would receive {column}"));
        }
    }
    let sql = format!("-- name: shown\nSELECT id, (SELECT count(*) FROM items) AS n {own}");
    assert_contains(&expect_failure(cluster.try_deployment(&sql, "", &[])), "no claim restricts");
}

#[test]
fn a_condition_on_the_time_follows_the_servers_clock() {
    let sql = "SELECT id FROM lists WHERE technician_id = :auth_technician_id AND due_at < now() ORDER BY id";
    let (cluster, mut device) = start_device("", sql);
    device.wait_for_rows("shown", json!([{"id": 1}]));
    device.set_online(false);
    device.mutate("add_list", json!({"id": 3, "due_at": "2002-01-01T00:00:00Z"}));
    device.mutate("add_list", json!({"id": 4, "due_at": "3999-01-01T00:00:00Z"}));
    assert_eq!(device.get_result("shown")["rows"], json!([{"id": 1}, {"id": 3}]));
    device.set_online(true);
    cluster.run_sql(
        "CREATE FUNCTION skip_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.instant := '3000-01-01Z'; RETURN NEW; END $$;
         CREATE TRIGGER skip_time BEFORE UPDATE ON muster.clock FOR EACH ROW EXECUTE FUNCTION skip_time();
         UPDATE muster.clock SET instant = instant",
    );
    device.wait_for_rows("shown", json!([{"id": 1}, {"id": 2}, {"id": 3}]));
    cluster.run_sql("DROP TRIGGER skip_time ON muster.clock");
    device.wait_for_rows("shown", json!([{"id": 1}, {"id": 3}]));
}

#[test]
fn a_call_keeps_the_databases_time_zone_and_must_be_immutable() {
    let (cluster, mut device) = start_device(
        "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET TimeZone = ''America/New_York''', current_database()); END $$;
         CREATE FUNCTION count_items(int) RETURNS bigint STABLE RETURN (SELECT count(*) FROM items WHERE list_id = $1)",
        "SELECT due_at::date AS day FROM lists WHERE technician_id = :auth_technician_id AND id = 1",
    );
    device.wait_for_rows("shown", json!([{"day": "2000-12-31"}]));
    for call in ["count_items(id)", "random()", "current_setting(title)"] {
        let sql = format!(
            "-- name: shown\nSELECT {call} AS value FROM lists WHERE technician_id = :auth_technician_id"
        );
        let directory = cluster.write_application(&sql, "");
        let output = cluster.try_command(&["check", "--explain", directory.to_str().unwrap()]);
        // PostgreSQL can run the first again after each change to its table.
        let report =
            if call == "count_items(id)" { expect_success(output) } else { expect_failure(output) };
        assert_contains(&report, "is not IMMUTABLE");
    }
}

#[test]
fn a_generated_column_with_another_expression_fails_its_query() {
    let sql =
        "SELECT id, label FROM lists WHERE technician_id = :auth_technician_id AND label <> 'Two'";
    let (cluster, mut device) = start_device("", sql);
    device.wait_for_rows("shown", json!([{"id": 1, "label": "One"}]));
    cluster.run_sql("ALTER TABLE lists ALTER label DROP EXPRESSION");
    assert_contains(
        &device.wait_for_query_error("shown"),
        "the generated column label has changed",
    );
}

#[test]
fn delegated_calls_and_totals_follow_many_rows() {
    let setup_sql =
        "INSERT INTO lists (id, title) SELECT n, 'list ' || n FROM generate_series(3, 24000) AS n";
    for (columns, clauses, is_large_set) in [
        ("id, label, md5(title)", "AND md5(title) ~ '^[0-9]' ORDER BY id", true),
        ("sum(id), max(label)", "", false),
    ] {
        let sql = format!(
            "-- inputs: all\nSELECT {columns} FROM lists WHERE technician_id = :auth_technician_id {clauses}"
        );
        let (cluster, mut device) = start_device(setup_sql, &sql);
        let sql = sql.replace(":auth_technician_id", "1");
        for _ in 0..2 {
            let rows = cluster.run_sql(&format!("SELECT jsonb_agg(q) FROM ({sql}) AS q"));
            device.wait_for_rows("shown", serde_json::from_str(&rows).unwrap());
            cluster.run_sql("UPDATE lists SET title = 'z' || title WHERE id % 100 = 0");
        }
        assert_eq!(device.get_result("shown")["revision"].is_u64(), is_large_set);
    }
}
