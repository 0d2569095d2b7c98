//! Times each form of query and mutation through `muster device`, on a small and a large input.

use std::ops::RangeFrom;
use std::time::Instant;

use crate::harness::*;

const SCHEMA: &str = "
    CREATE TABLE lists (id int PRIMARY KEY, technician_id int NOT NULL);
    CREATE TABLE items (id serial PRIMARY KEY, list_id int NOT NULL REFERENCES lists, technician_id int NOT NULL,
                        price int NOT NULL, title text NOT NULL, due_at timestamptz NOT NULL);
    CREATE INDEX ON lists (technician_id); CREATE INDEX ON items (list_id); CREATE INDEX ON items (technician_id, price);
    CREATE FUNCTION set_price(owner int, item int, amount int) RETURNS void LANGUAGE sql
        AS 'UPDATE items SET price = amount WHERE technician_id = owner AND id = item'";
/// `:number` is new in each call. The first form is the write with which the queries are timed.
const MUTATION_FORMS: [(&str, &str); 8] = [
    ("insert", "INSERT INTO items SELECT :number, id, technician_id, :number, 'pump', '2001-01-01Z' FROM lists t WHERE id = :list_id AND OWN"),
    ("update", "UPDATE items t SET price = :number WHERE id = :item_id AND OWN RETURNING *"),
    ("upsert", "INSERT INTO items AS t VALUES (:item_id, :list_id, :auth_technician_id, :number, 'pump', '2001-01-01Z')
         ON CONFLICT (id) DO UPDATE SET price = excluded.price WHERE OWN"),
    ("generated_key", "INSERT INTO items VALUES (DEFAULT, :list_id, :auth_technician_id, :number, 'pump', '2001-01-01Z')"),
    ("one_row_without_key", "UPDATE items t SET price = :number WHERE id BETWEEN :item_id AND :item_id AND OWN"),
    ("a_hundredth_of_the_rows", "UPDATE items t SET price = price + 1 WHERE OWN AND list_id = :list_id + 1"),
    ("list_of_keys", "-- rows: any\nUPDATE items t SET price = :number WHERE OWN AND id IN (:item_id, :number)"),
    ("call", "SELECT set_price(:auth_technician_id, :item_id, :number)"),
];
/// The query that is shown while the mutations are timed. Its rows have every column that they read.
const TOTALS_SQL: &str = "SELECT list_id, sum(price) FROM items t WHERE OWN GROUP BY list_id";
/// `OWN` stands for the access condition. Each result has at most 100 rows, and each new item changes it.
const FORMS: [(&str, &str); 17] = [
    ("plain_list", "SELECT id, price FROM items t WHERE OWN ORDER BY price DESC LIMIT 50"),
    (
        "limit_argument",
        "SELECT id, price FROM items t WHERE OWN ORDER BY price DESC LIMIT :count OFFSET 5",
    ),
    (
        "row_comparison",
        "SELECT id, price FROM items t WHERE OWN AND (price, id) > (5, 5) ORDER BY price DESC LIMIT 50",
    ),
    (
        "delegated_field",
        "SELECT id, price, to_char(due_at, 'Day') AS day FROM items t WHERE OWN ORDER BY price DESC LIMIT 50",
    ),
    (
        "text_search",
        "SELECT id, price FROM items t WHERE OWN AND to_tsvector('english', title) @@ to_tsquery('english', 'pump') ORDER BY price DESC LIMIT 50",
    ),
    (
        "clock",
        "SELECT id, price FROM items t WHERE OWN AND due_at < now() ORDER BY price DESC LIMIT 50",
    ),
    ("aggregates", "SELECT sum(price), avg(price), min(price), max(price) FROM items t WHERE OWN"),
    (
        "distinct_on",
        "SELECT DISTINCT ON (list_id) list_id, price FROM items t WHERE OWN ORDER BY list_id, price DESC",
    ),
    (
        "child_count",
        "SELECT t.id, count(i.id) FROM lists t LEFT JOIN items i ON list_id = t.id WHERE OWN GROUP BY t.id",
    ),
    (
        "latest_child",
        "SELECT id, (SELECT price FROM items WHERE list_id = t.id ORDER BY price DESC LIMIT 1) AS price FROM lists t WHERE OWN",
    ),
    (
        "children",
        "SELECT id, (SELECT json_agg(price) FROM items WHERE list_id = t.id) AS prices FROM lists t WHERE OWN",
    ),
    ("groups", TOTALS_SQL),
    (
        "union_all",
        "SELECT id, price FROM items t WHERE OWN UNION ALL SELECT id, 0 FROM lists t WHERE OWN ORDER BY price DESC LIMIT 50",
    ),
    (
        "from_subquery",
        "WITH s AS (SELECT sum(price) FROM items t WHERE OWN GROUP BY list_id) SELECT max(sum) FROM s",
    ),
    (
        "page_total",
        "SELECT id, price, count(*) OVER () FROM items t WHERE OWN ORDER BY price DESC LIMIT 50",
    ),
    (
        "running_sum",
        "SELECT id, sum(price) OVER (ORDER BY id) FROM items t WHERE OWN ORDER BY id DESC LIMIT 50",
    ),
    (
        "first_of_partition",
        "SELECT price FROM (SELECT price, rank() OVER (PARTITION BY list_id ORDER BY price DESC) FROM items t WHERE OWN) s WHERE rank = 1",
    ),
];
const ITEM_COUNTS: [u64; 2] = [500, 50_000];
const WRITE_COUNT: usize = 21;

#[test]
#[ignore = "a benchmark: run it with --release -- --ignored --nocapture"]
fn measure_query_forms() {
    let mut cluster = Cluster::start_empty();
    cluster.run_sql(SCHEMA);
    for count in ITEM_COUNTS {
        cluster.run_sql(&format!(
            "INSERT INTO lists SELECT {count} + n, {count} FROM generate_series(0, 99) AS n;
             INSERT INTO items (list_id, technician_id, price, title, due_at)
             SELECT {count} + n % 100, {count}, n * 7919 % 100003, (ARRAY['pump ', 'valve '])[n % 2 + 1] || n,
                    now() + (n % 200 - 100) * interval '1 day'
             FROM generate_series(1, {count}) AS n; ANALYZE"
        ));
    }
    let format_file = |annotation: &str, forms: &[(&str, &str)]| {
        let text =
            String::from_iter(forms.iter().map(|(name, sql)| format!("-- name: {name}\n{sql};\n")));
        format!("-- default {annotation}\n{text}")
            .replace("OWN", "t.technician_id = :auth_technician_id")
    };
    let mutations = format_file("unrestricted: items.list_id", &MUTATION_FORMS);
    expect_success(cluster.try_deployment(&format_file("inputs: all", &FORMS), &mutations, &[]));
    cluster.add_node(|_| {});
    let pairs = FORMS.iter().map(|&query| (query, MUTATION_FORMS[0]));
    let mut numbers = 1_000_000..;
    for (query, mutation) in
        pairs.chain(MUTATION_FORMS[1..].iter().map(|&form| (("groups", TOTALS_SQL), form)))
    {
        ITEM_COUNTS
            .iter()
            .for_each(|&count| measure_pair(&cluster, [query, mutation], count, &mut numbers));
    }
}

/// The technician `count` has that many items, among them the item and the list with that id.
fn measure_pair(
    cluster: &Cluster,
    [query, mutation]: [(&str, &str); 2],
    count: u64,
    numbers: &mut RangeFrom<u64>,
) {
    let create_arguments = |sql: &str, number: u64| {
        let values = [("count", 50), ("number", number), ("list_id", count), ("item_id", count)];
        Json::from_iter(values.into_iter().filter(|(name, _)| sql.contains(&format!(":{name}"))))
    };
    let store_path = cluster.get_path(&format!("{}.db", numbers.start));
    let mut device =
        DeviceProcess::start(DeviceOptions { store_path, ..cluster.get_device_options(count) });
    device.wait_for_connection("connected");
    let load_ms = measure_ms(|| {
        device.subscribe(query.0, create_arguments(query.1, 0));
        device.wait_until(query.0, |device, _| device.get_result(query.0)["status"] == "current");
    });
    device.set_online(false);
    let mut write_ms = Vec::from_iter(numbers.take(WRITE_COUNT).map(|number| {
        measure_ms(|| _ = device.mutate(mutation.0, create_arguments(mutation.1, number)))
    }));
    write_ms.sort_by(f64::total_cmp);
    let push_ms = measure_ms(|| {
        device.set_online(true);
        device.wait_for_verdicts();
    });
    assert_eq!(device.get_rejections(), [] as [Json; 0]);
    let (median_ms, max_ms) = (write_ms[WRITE_COUNT / 2], write_ms[WRITE_COUNT - 1]);
    println!(
        "{} {} {count}: first result {load_ms:.0} ms, write to result {median_ms:.1} ms, at most {max_ms:.0} ms, all confirmed {push_ms:.0} ms",
        query.0, mutation.0
    );
}

fn measure_ms(action: impl FnOnce()) -> f64 {
    let start = Instant::now();
    action();
    start.elapsed().as_secs_f64() * 1e3
}
