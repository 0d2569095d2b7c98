"""A derived query reports an evaluation error on a confirmed row.

`quantity * price` overflows integer for the most valuable row. PostgreSQL and the same query of the table
report an error. The derived query must not omit that row, or show NULL for it, and be `current` and `is_complete`.

Control: the product of that row fits into an integer.
"""


from harness import require_promise, run_reproducer, wait_until

QUERIES = {
    "all_parts": "SELECT id, quantity, price FROM parts WHERE owner_id = :auth_owner_id",
    "valuable_parts": "SELECT id FROM all_parts WHERE quantity * price > 1000000 ORDER BY id",
    "part_value": "SELECT id, quantity * price AS value FROM all_parts WHERE id = 7",
}


def check(cluster, has_trigger):
    price = 3_000_000 if has_trigger else 2_000_000
    cluster.start(f"""
        CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL, price int NOT NULL);
        INSERT INTO parts SELECT n, 1, 10, 100 FROM generate_series(1, 12000) n;
        UPDATE parts SET quantity = 1000, price = {price} WHERE id = 7;""", QUERIES, {})
    device = cluster.open_device()
    problems = []
    for query, expected_rows in (("valuable_parts", [{"id": 7}]), ("part_value", [{"id": 7, "value": 1000 * price}])):
        device.subscribe(query)
        wait_until(lambda: device.last_results[query]["status"] in ("current", "error"), f"a result of {query}")
        device.wait_until_idle()
        result = device.last_results[query]
        if result["status"] == "current" and result["is_complete"] and result["rows"] != expected_rows:
            problems.append(f"{query} is current and complete with rows {result['rows']} and pending_rows {result['pending_rows']}")
    require_promise(not problems, "; ".join(problems) + "; expected the status error")


run_reproducer(check)
