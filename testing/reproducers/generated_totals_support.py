"""Generates composed queries and offline histories, and judges each result by PostgreSQL's after the same writes."""

import os
import random
import re
from collections.abc import Iterator
from typing import Any

from harness import Cluster, parse_json
from offline_values_support import bind_arguments, list_parameters

Row = dict[str, Any]
Result = dict[str, Any]
Write = tuple[str, dict[str, Any]]

SEED = int(os.environ.get("MUSTER_TEST_SEED", "1"))
SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int, stage int NOT NULL, rate int NOT NULL, title text NOT NULL);
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, kind text NOT NULL, quantity int NOT NULL,
                    price int NOT NULL, is_billable boolean NOT NULL);
CREATE INDEX ON orders (owner_id);
CREATE INDEX ON lines (order_id);
INSERT INTO orders SELECT n, CASE WHEN n <= 5 THEN 1 END, 1 + n % 3, 1 + n % 4, 'order ' || n FROM generate_series(1, 7) n;
INSERT INTO lines SELECT n, 1 + n * n % 11 % 7, (ARRAY['part', 'labor', 'travel'])[1 + n % 3], 1 + n % 7, 3 + n * 5 % 11, n % 4 > 0
FROM generate_series(1, 18) n;
INSERT INTO lines VALUES (19, 7, 'fee', 6, 9, true), (20, 3, 'part', 2, 4, false);
"""
OWN_ORDER = "WHERE id = :order_id AND owner_id = :auth_owner_id"
OWN_LINE = "orders o WHERE l.id = :line_id AND o.id = l.order_id AND o.owner_id = :auth_owner_id"
OWN_LINES = "orders o WHERE l.order_id = :order_id AND l.kind = :kind AND o.id = l.order_id AND o.owner_id = :auth_owner_id"
MUTATIONS = {
    "rename_order": f"UPDATE orders SET title = :kind {OWN_ORDER}",
    "set_stage": f"UPDATE orders SET stage = :stage {OWN_ORDER}",
    "advance_stage": f"UPDATE orders SET stage = stage % 3 + 1 {OWN_ORDER}",
    "set_rate": f"UPDATE orders SET rate = :quantity {OWN_ORDER}",
    "add_order": "INSERT INTO orders VALUES (:new_id, :auth_owner_id, :stage, :quantity, :kind)",
    "claim_order": "-- access: public\nUPDATE orders SET owner_id = :auth_owner_id WHERE id = :free_id AND owner_id IS NULL",
    "release_order": f"-- unrestricted: orders.owner_id\nUPDATE orders SET owner_id = NULL {OWN_ORDER}",
    "set_stages": "-- rows: any\nUPDATE orders SET stage = :stage WHERE owner_id = :auth_owner_id AND rate >= :quantity",
    "set_quantity": f"UPDATE lines l SET quantity = :quantity FROM {OWN_LINE}",
    "add_quantity": f"UPDATE lines l SET quantity = quantity + :quantity FROM {OWN_LINE}",
    "hash_quantity": f"UPDATE lines l SET quantity = ascii(md5(:kind)) % 9 FROM {OWN_LINE}",
    "set_price": f"UPDATE lines l SET price = :quantity * 3 FROM {OWN_LINE}",
    "set_kind": f"UPDATE lines l SET kind = :kind FROM {OWN_LINE}",
    "set_billable": f"UPDATE lines l SET is_billable = :flag FROM {OWN_LINE}",
    "toggle_billable": f"UPDATE lines l SET is_billable = NOT is_billable FROM {OWN_LINE}",
    "move_line": f"UPDATE lines l SET order_id = n.id FROM orders n, {OWN_LINE} AND n.id = :order_id AND n.owner_id = :auth_owner_id",
    "add_line": f"INSERT INTO lines SELECT :new_id, id, :kind, :quantity, 7, :flag FROM orders {OWN_ORDER}",
    "put_line": """-- access: public
                   INSERT INTO lines VALUES (:line_id, :order_id, :kind, :quantity, 7, true)
                   ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity""",
    "remove_line": f"DELETE FROM lines l USING {OWN_LINE}",
    "set_quantities": f"-- rows: any\nUPDATE lines l SET quantity = :quantity FROM {OWN_LINES}",
    "remove_lines": f"-- rows: any\nDELETE FROM lines l USING {OWN_LINES}",
    "set_prices": "-- access: public\n-- rows: any\nUPDATE lines SET price = :quantity WHERE order_id = :order_id AND quantity > 3",
    "bill_lines": "-- access: public\n-- rows: any\nUPDATE lines SET is_billable = :flag WHERE order_id = :order_id AND kind = :kind",
    "set_any_quantity": "-- access: public\n-- rows: any\nUPDATE lines SET quantity = :quantity WHERE id = :line_id AND is_billable",
}
# Other queries, whose rows a device may use.
LISTS = {
    "free_orders": "-- access: public\nSELECT * FROM orders WHERE owner_id IS NULL",
    "own_orders": "SELECT * FROM orders WHERE owner_id = :auth_owner_id",
    "own_lines": "SELECT l.* FROM lines l JOIN orders o ON o.id = l.order_id WHERE o.owner_id = :auth_owner_id",
}
AGGREGATES = ["sum(quantity)", "sum(quantity * price)", "max(price)", "min(quantity)", "count(l.id) * 2", "count(DISTINCT kind)",
              "sum(quantity) FILTER (WHERE kind = 'part')", "sum(CASE WHEN is_billable THEN price ELSE 0 END)"]
# The column `id` identifies a row. A form without it has at most one row.
FORMS = [
    "SELECT {a} AS a, {b} AS b {lines}",
    "SELECT kind AS id, {a} AS a, {b} AS b {lines} GROUP BY kind",
    "SELECT order_id AS id, {a} AS a, sum(quantity * rate) AS b {lines} GROUP BY order_id",
    "SELECT kind AS id, {a} AS a {lines} GROUP BY kind HAVING {b} > {n}",
    "SELECT order_id AS id, {a} AS a {lines} GROUP BY order_id HAVING {b} < {n}",
    "SELECT o.id, {a} AS a, {b} AS b FROM orders o LEFT JOIN lines l ON l.order_id = o.id AND {line} WHERE {order} GROUP BY o.id",
    "SELECT o.id, {a} AS a FROM orders o LEFT JOIN lines l ON l.order_id = o.id AND {line} WHERE {order} GROUP BY o.id HAVING {b} > {n}",
    "SELECT o.id, (SELECT {a} {children}) AS a, (SELECT {b} {children}) AS b FROM orders o WHERE {order}",
    "SELECT o.id, (SELECT {a} {children}) AS a FROM orders o WHERE {order} AND (SELECT {b} {children}) > {n}",
    "SELECT o.id, (SELECT quantity {children} ORDER BY price DESC, l.id LIMIT 1) AS a FROM orders o WHERE {order}",
    "SELECT o.id, EXISTS (SELECT {children} AND quantity > 3) AS a, (SELECT {a} {children}) AS b FROM orders o WHERE {order}",
    "SELECT l.id, sum(quantity) OVER (PARTITION BY order_id) AS a, rank() OVER (ORDER BY price) AS b {lines}",
    "SELECT l.id, sum(price) OVER (PARTITION BY kind ORDER BY l.id) AS a, lag(quantity) OVER (ORDER BY l.id) AS b {lines}",
    "SELECT DISTINCT ON (order_id) l.id, price AS a {lines} ORDER BY order_id, quantity DESC, l.id",
    "SELECT max(a) AS a, count(*) AS b FROM (SELECT {a} AS a {lines} GROUP BY order_id) AS totals",
    "SELECT sum(a) AS a FROM (SELECT {a} AS a {lines} GROUP BY kind HAVING {b} > {n}) AS totals",
    "SELECT count(*) AS a FROM (SELECT DISTINCT kind, quantity {lines}) AS pairs",
    "SELECT sum(quantity) AS a FROM (SELECT quantity {lines} ORDER BY price DESC, l.id LIMIT 3) AS first_lines",
    "SELECT sum(a) AS a FROM (SELECT quantity AS a {lines} UNION ALL SELECT rate FROM orders o WHERE {order}) AS amounts",
    "SELECT order_id AS id, {a} AS a {lines} GROUP BY order_id ORDER BY 2 DESC, 1 LIMIT 2",
    "SELECT stage AS id, sum(rate) AS a FROM orders o WHERE {order} GROUP BY stage",
    "SELECT sum(rate) AS a FROM orders o WHERE {order} AND NOT EXISTS (SELECT {children} AND kind = 'labor')",
]
# These need no `-- inputs:`, so the keys that they do not select are hashed.
HASHED_FORMS = [
    "SELECT o.id, (SELECT count(*) {children}) AS a, (SELECT count(*) {children} AND kind = 'part') AS b FROM orders o WHERE {order}",
    "SELECT (SELECT count(*) {lines}) AS a, (SELECT count(*) FROM orders o WHERE {order}) AS b",
    "SELECT l.id, count(*) OVER () AS a {lines}",
    "SELECT DISTINCT kind AS id {lines}",
]


def generate_queries(generator: random.Random, count: int) -> dict[str, str]:
    queries = {}
    for index in range(count):
        order = "o.owner_id = :auth_owner_id" + generator.choice(["", "", " AND stage < 3", " AND rate * stage < 6"])
        line = generator.choice(["l.id > 0", "l.id > 0", "is_billable", "quantity > 2", "kind <> 'travel'", "quantity * price < 40"])
        a, b = generator.sample(AGGREGATES, 2)
        form = (FORMS + HASHED_FORMS)[index % len(FORMS + HASHED_FORMS)]
        sql = form.format(
            a=a, b=b, n=generator.choice([2, 5, 12, 40]), order=order, line=line,
            lines=f"FROM lines l JOIN orders o ON o.id = l.order_id WHERE {order} AND {line}",
            children=f"FROM lines l WHERE l.order_id = o.id AND {line}")
        queries[f"query_{index}"] = ("-- inputs: all\n" + generator.choice(["", "-- keys: all\n"])) * (form in FORMS) + sql
    return queries


def generate_writes(generator: random.Random, names: list[str], count: int) -> list[Write]:
    """Each write with a key finds its row, so PostgreSQL accepts all of them."""
    owned_ids, free_ids, writes = [1, 2, 3, 4, 5], [6, 7], []
    lines = {n: (1 + n * n % 11 % 7, ["part", "labor", "travel"][n % 3]) for n in range(1, 19)} | {19: (7, "fee"), 20: (3, "part")}
    while len(writes) < count:
        name, line_ids = generator.choice([*names, "rename_order"]), [line_id for line_id, (order_id, _) in lines.items() if order_id in owned_ids]
        if name == "claim_order" and not free_ids or name in ("release_order", "remove_line", "remove_lines") and len(line_ids) < 10:
            continue
        values = {"order_id": generator.choice(owned_ids), "line_id": generator.choice(line_ids), "free_id": generator.choice(free_ids or [0]),
                  "new_id": 100 + len(writes), "kind": generator.choice(["part", "labor", "travel", "fee"]),
                  "quantity": generator.randrange(1, 9), "stage": generator.randrange(1, 4), "flag": generator.random() < 0.5}
        order_id, line_id, kind = values["order_id"], values["line_id"], values["kind"]
        if name == "release_order" and all(lines[own][0] == order_id for own in line_ids):
            continue
        writes.append((name, {parameter: values[parameter] for parameter in list_parameters(MUTATIONS[name])}))
        match name:
            case "add_order":
                owned_ids.append(values["new_id"])
            case "claim_order":
                owned_ids.append(free_ids.pop(free_ids.index(values["free_id"])))
            case "release_order":
                free_ids.append(owned_ids.pop(owned_ids.index(order_id)))
            case "add_line":
                lines[values["new_id"]] = (order_id, kind)
            case "move_line":
                lines[line_id] = (order_id, lines[line_id][1])
            case "set_kind":
                lines[line_id] = (lines[line_id][0], kind)
            case "remove_line":
                del lines[line_id]
            case "remove_lines":
                lines = {own: line for own, line in lines.items() if line != (order_id, kind)}
    return writes


def compute_rows(cluster: Cluster, sql: str, writes: list[Write]) -> list[list[Row]]:
    """The rows of `sql` before the first of `writes` and after each. The transaction is rolled back."""
    statements = "".join(f"{statement}\n; EXECUTE result;\n" for statement in ["", *(bind_arguments(MUTATIONS[name], arguments) for name, arguments in writes)])
    select = f"SELECT coalesce(jsonb_agg(result), '[]') FROM ({bind_arguments(sql, {})}) AS result"
    return list(map(parse_json, cluster.run_sql(f"BEGIN; LOCK orders IN EXCLUSIVE MODE; PREPARE result AS {select};\n{statements} ROLLBACK").splitlines()))


def list_known_values(result: Result) -> Iterator[Row]:
    """Each row without its unknown and predicted values."""
    marks = {row["index"]: row for row in result["pending_rows"]}
    for index, row in enumerate(result["rows"]):
        doubted = marks[index]["unknown_columns"] + marks[index]["predicted_columns"] if index in marks else []
        yield {name: value for name, value in row.items() if name not in doubted}


def list_ids(rows: list[Row]) -> set[Any]:
    return {row.get("id") for row in rows}


def find_violation(sql: str, result: Result, expected: list[Row], previous: Result, previous_expected: list[Row]) -> str | None:
    """Judges `result` by PostgreSQL's rows, and by the result and the rows before the last write."""
    is_awaiting, rows_by_id = result["is_awaiting_confirmation"], {row.get("id"): row for row in expected}
    has_id, has_unknown_id = any("id" in row for row in result["rows"]), False
    for row in list_known_values(result):
        if has_id and "id" not in row:
            has_unknown_id = True
            if not is_awaiting:
                return f"flags: {row} has no known id, and the result does not await confirmation"
        elif (expected_row := rows_by_id.get(row.get("id"))) is not None:
            if any(str(value) != str(expected_row[name]) for name, value in row.items()):
                return f"wrong value: it shows {row}; expected {expected_row}"
        elif row.get("id") not in list_ids(previous["rows"]):
            # As in a list, a row that matches can take the index of one that the device lacks or cannot rank.
            if not (is_awaiting and re.search(r"DISTINCT ON|LIMIT 2$", sql) and "a" in row):
                return f"extra row: {row} has entered, and PostgreSQL lacks it"
        elif not is_awaiting:
            return f"flags: {row} stays, PostgreSQL lacks it, and the result does not await confirmation"
    for row_id in rows_by_id.keys() - list_ids(result["rows"]):
        if not is_awaiting and result["is_complete"]:
            return f"missing row: it lacks {rows_by_id[row_id]}, and does not await confirmation"
        if row_id in list_ids(previous["rows"]) & list_ids(previous_expected) and not has_unknown_id:
            return f"flicker: {rows_by_id[row_id]} has left"
    return None


def describe_rows(result: Result) -> list[str]:
    """What a restart or another query must not change."""
    return sorted(map(str, list_known_values(result)))
