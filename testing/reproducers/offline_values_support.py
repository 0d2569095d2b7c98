"""A field-service application, random writes to it, and a comparison of offline results with PostgreSQL's."""

import json
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal

from harness import format_literal, parse_json

SCHEMA = """
CREATE DOMAIN whole_second AS timestamptz(0);
CREATE DOMAIN amount AS numeric(8, 1);
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, answers jsonb NOT NULL, stage int NOT NULL DEFAULT 1);
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, kind text NOT NULL, quantity int NOT NULL,
                    unit_price numeric(10, 2) NOT NULL, is_billable boolean NOT NULL DEFAULT true, note text,
                    started_at timestamptz NOT NULL, ended_at timestamptz(0));
CREATE TABLE photos (id bigserial PRIMARY KEY, order_id int NOT NULL REFERENCES orders, caption text NOT NULL, size int NOT NULL);
CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, at_time time(1), at_local timestamp(0), at_instant timestamptz(2),
                       at_domain whole_second, instants timestamptz(0)[], minutes interval hour to minute, tenths interval(1),
                       years interval year, level numeric(6, 2), levels numeric(5, 1)[], cost amount, code char(4), codes char(3)[],
                       label varchar(5), flags bit(4), tail varbit(3), address inet,
                       at_rounded timestamp(0) GENERATED ALWAYS AS (at_local + interval '0.6 s') STORED);
CREATE INDEX ON orders (owner_id); CREATE INDEX ON lines (order_id); CREATE INDEX ON photos (order_id); CREATE INDEX ON readings (owner_id);
INSERT INTO orders SELECT n, 1, 'order ' || n, '{"brake": "pass", "checks": [1, 2.50, "door"], "site": {"hours": 2}}' FROM generate_series(1, 3) n;
INSERT INTO lines SELECT n, 1 + n % 3, (ARRAY['part', 'labor', 'travel'])[1 + n / 2 % 3], n, n * 10.25, n % 4 > 0, CASE WHEN n > 3 THEN 'note ' || n END,
                         timestamptz '2030-01-30 08:00Z' + n * interval '31 hours', timestamptz '2030-01-30 12:00Z' + n * interval '31 hours'
FROM generate_series(1, 8) n;
INSERT INTO photos (order_id, caption, size) VALUES (1, 'before', 3), (1, 'after', 4);
INSERT INTO readings (id, owner_id, flags, address) VALUES (1, 1, '1111', '10.0.0.1'), (2, 1, '0000', NULL);
"""
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
OWN_LINE = "FROM orders o WHERE l.id = :line_id AND o.id = l.order_id AND o.owner_id = :auth_owner_id"
OWN_ORDER = "FROM orders WHERE id = :order_id AND owner_id = :auth_owner_id"
READING_VALUES = {
    "at_time": ":time", "at_local": ":local_time", "at_instant": ":instant", "at_domain": ":instant", "instants": ":instants",
    "minutes": ":duration", "tenths": ":duration", "years": ":duration", "level": ":price", "levels": ":prices", "cost": ":price",
    "code": "upper(:code)", "codes": ":codes", "label": ":code || '    '", "flags": ":bits::text::bit(4)", "tail": ":bits::text::varbit(3)",
}
MUTATIONS = {
    "rename_order": f"UPDATE orders SET title = :text {OWN_ROW}",
    "add_order": "INSERT INTO orders VALUES (:new_id, :auth_owner_id, :text, :document)",
    "merge_answers": f"UPDATE orders SET answers = answers || :document {OWN_ROW}",
    "merge_answer": f"UPDATE orders SET answers = answers || jsonb_build_object(:key::text, :price::numeric) {OWN_ROW}",
    "set_answer": f"UPDATE orders SET answers = jsonb_set(answers, ARRAY[:key::text], to_jsonb(:text::text)) {OWN_ROW}",
    "set_nested_answer": f"UPDATE orders SET answers = jsonb_set(answers, :path, :document, true) {OWN_ROW}",
    "add_hour": f"""UPDATE orders SET answers = jsonb_set(answers, '{{site,hours}}', to_jsonb(coalesce((answers #>> '{{site,hours}}')::int, 0) + 1))
                    {OWN_ROW}""",
    "clear_answer": f"UPDATE orders SET answers = answers - :key::text {OWN_ROW}",
    "clear_nested_answer": f"UPDATE orders SET answers = answers #- :path {OWN_ROW}",
    "set_quantity": f"UPDATE lines l SET quantity = :quantity {OWN_LINE}",
    "add_quantity": f"UPDATE lines l SET quantity = quantity + :quantity {OWN_LINE}",
    "set_price": f"UPDATE lines l SET unit_price = :price {OWN_LINE}",
    "set_note": f"UPDATE lines l SET note = :text {OWN_LINE}",
    "set_kind": f"UPDATE lines l SET kind = :kind {OWN_LINE}",
    "set_billable": f"UPDATE lines l SET is_billable = :flag {OWN_LINE}",
    "set_start": f"UPDATE lines l SET started_at = :instant {OWN_LINE}",
    "set_end": f"UPDATE lines l SET ended_at = :instant {OWN_LINE}",
    "add_line": f"""INSERT INTO lines (id, order_id, kind, quantity, unit_price, started_at)
                    SELECT :new_id, id, :kind, :quantity, :price, :instant {OWN_ORDER}""",
    "remove_line": f"DELETE FROM lines l {OWN_LINE.replace('FROM', 'USING')}",
    "add_photo": f"INSERT INTO photos (order_id, caption, size) SELECT id, :text, :quantity {OWN_ORDER}",
    "set_reading": f"UPDATE readings SET {', '.join(f'{name} = {value}' for name, value in READING_VALUES.items())} {OWN_ROW}",
    "add_reading": f"""INSERT INTO readings (id, owner_id, {', '.join(READING_VALUES)})
                       VALUES (:new_id, :auth_owner_id, {', '.join(READING_VALUES.values())})""",
    "put_reading": """INSERT INTO readings AS r (id, owner_id, at_local, minutes) VALUES (:id, :auth_owner_id, :local_time, :duration)
                      ON CONFLICT (id) DO UPDATE SET at_local = excluded.at_local, tenths = excluded.minutes WHERE r.owner_id = :auth_owner_id""",
    "cast_reading": f"""UPDATE readings SET at_instant = CAST(:instant::timestamptz AS timestamp(1) with time zone), label = :code::text::char(1),
                        tenths = :duration::interval::interval day to hour, instants = ARRAY[:instant::timestamptz::whole_second] {OWN_ROW}""",
    "set_address": f"UPDATE readings SET address = :address::text::inet {OWN_ROW}",
}
MINE = "o.owner_id = :auth_owner_id"
LINES = f"FROM lines l JOIN orders o ON o.id = l.order_id WHERE {MINE}"
JOINED_LINES = f"FROM orders o LEFT JOIN lines l ON l.order_id = o.id WHERE {MINE} GROUP BY o.id ORDER BY o.id"


@dataclass
class Query:
    sql: str
    # The columns and the members of documents that a device cannot compute. It must have PostgreSQL's value in every other one.
    unknown_names: tuple[str, ...] = ()
    # An unknown value makes the result await confirmation, as that of an aggregate does.
    is_aggregate: bool = True


def select_children(value, table="lines l", unknown_names=()):
    sql = f"-- keys: all\nSELECT o.id, (SELECT {value} FROM {table} WHERE l.order_id = o.id) AS children FROM orders o WHERE {MINE} ORDER BY o.id"
    return Query(sql, unknown_names)


def select_inputs(sql, *unknown_names):
    return Query(f"-- inputs: all\n{sql}", unknown_names)


QUERIES = {
    "total": select_inputs(f"SELECT sum(quantity * unit_price) AS total, avg(quantity * 2) AS mean, max(unit_price / quantity) AS top {LINES}"),
    "durations": select_inputs(f"""SELECT sum(extract(epoch FROM ended_at - started_at)) / 3600 AS hours, sum(ended_at - started_at) AS duration,
                                   max(extract(isodow FROM started_at)) AS weekday {LINES}"""),
    "billed_totals": select_inputs(f"""SELECT o.id, count(l.id) AS line_count, sum(quantity * unit_price) FILTER (WHERE is_billable) AS billed,
                                       sum(CASE WHEN kind = 'part' THEN quantity ELSE 0 END) AS parts, bool_and(quantity < unit_price) AS is_small
                                       {JOINED_LINES}"""),
    "subquery_totals": select_inputs(select_children("coalesce(sum(round(quantity * unit_price * 1.23, 2)), 0)").sql),
    "large_kinds": select_inputs(f"SELECT kind, count(DISTINCT quantity * unit_price) AS total_count {LINES} GROUP BY 1 "
                                 "HAVING sum(quantity * unit_price) > 500 ORDER BY 1"),
    "weeks": select_inputs(f"SELECT date_trunc('week', started_at) AS week, sum(quantity) AS quantity {LINES} GROUP BY 1 ORDER BY 1"),
    "months": Query(f"-- keys: all\nSELECT to_char(started_at, 'YYYY-MM') AS month, count(*) AS line_count {LINES} GROUP BY 1 ORDER BY 1"),
    "running_totals": select_inputs(f"""SELECT l.id, sum(quantity * unit_price) OVER (PARTITION BY order_id ORDER BY l.id) AS total,
                                        rank() OVER (ORDER BY quantity * unit_price DESC) AS rank,
                                        lag(quantity * unit_price) OVER (ORDER BY l.id) AS previous {LINES} ORDER BY l.id"""),
    "largest_lines": select_inputs(f"SELECT DISTINCT ON (order_id) order_id, l.id {LINES} ORDER BY order_id, quantity * unit_price DESC, l.id"),
    "open_rows": Query(select_children("json_agg(l ORDER BY l.id)").sql.replace(MINE, f"{MINE} AND o.stage IN (1, 2)")),
    "open_totals": select_inputs(f"SELECT o.id, sum(quantity * unit_price) AS total {JOINED_LINES}".replace(MINE, f"{MINE} AND o.stage < 3")),
    # The device has no order without a photo, so it cannot tell whether a new photo matches.
    "photo_total": select_inputs(f"SELECT sum(size) AS size FROM photos p JOIN orders o ON o.id = p.order_id WHERE {MINE}", "size"),
    "photo_windows": select_inputs(f"""SELECT DISTINCT count(*) OVER () AS photo_count FROM photos p JOIN orders o ON o.id = p.order_id
                                       WHERE {MINE}""", "photo_count"),
    "rows": select_children("json_agg(l ORDER BY l.id)"),
    "binary_rows": select_children("jsonb_agg(to_jsonb(l) ORDER BY l.id)"),
    "objects": select_children("""json_agg(json_build_object('id', l.id, 'quantity', quantity, 'started_at', started_at,
                                  'price', json_build_object('net', unit_price, 'total', quantity * unit_price)) ORDER BY l.id)"""),
    "merged_objects": select_children("""jsonb_agg(jsonb_strip_nulls(to_jsonb(l) - 'unit_price' || jsonb_build_object('kind', upper(kind)))
                                         ORDER BY l.id)"""),
    "filtered_objects": select_children("json_agg(json_build_object('id', l.id, 'note', note, 'at', ended_at) ORDER BY l.id) FILTER (WHERE l.id % 3 > 0)"),
    "arrays": select_children("json_agg(json_build_array(l.id, note, quantity, ended_at) ORDER BY l.id)"),
    "formats": select_children("json_agg(format('%3s x %L at %s', quantity, kind, started_at) ORDER BY l.id)"),
    "texts": select_children("string_agg(kind || ': ' || quantity || concat(' ', note), ', ' ORDER BY l.id)"),
    "joined_rows": Query(f"-- keys: all\nSELECT o.id, coalesce(json_agg(l ORDER BY l.id) FILTER (WHERE l.id IS NOT NULL), '[]') AS children {JOINED_LINES}"),
    "unordered_rows": Query(f"SELECT jsonb_agg(DISTINCT jsonb_build_object('id', l.id, 'order', o.id, 'note', note, 'kind', kind)) AS children {LINES}"),
    "photos": select_children("json_agg(l ORDER BY l.id)", "photos l", ("children.id",)),
    "photo_counts": select_inputs(f"""SELECT o.id, count(p.id) AS photo_count, count(DISTINCT p.id) AS id_count, sum(p.size) AS size
                                      FROM orders o LEFT JOIN photos p ON p.order_id = o.id WHERE {MINE} GROUP BY o.id ORDER BY o.id"""),
    "answers": Query(f"SELECT id, title, answers FROM orders o WHERE {MINE} ORDER BY id", is_aggregate=False),
    "readings": Query(f"SELECT * FROM readings o WHERE {MINE} ORDER BY id", ("address",), is_aggregate=False),
    # A device cannot compute md5, nor an expression whose operands the result does not show.
    "hidden_totals": select_children("json_agg(json_build_object('id', l.id, 'note', note, 'total', quantity * unit_price, 'hash', md5(kind)) "
                                     "ORDER BY l.id)", unknown_names=("children.total", "children.hash")),
    "hash_elements": select_children("array_agg(md5(kind) ORDER BY l.id)", unknown_names=("children.",)),
    "hash_totals": select_inputs(f"""SELECT order_id, sum(ascii(md5(kind))) AS total, min(ascii(md5(kind))) AS least, sum(quantity) AS quantity,
                                     count(DISTINCT md5(kind)) AS hash_count, string_agg(md5(kind), '' ORDER BY l.id) AS hashes,
                                     count(*) FILTER (WHERE ascii(md5(kind)) > 80) AS filtered {LINES} GROUP BY 1 ORDER BY 1""",
                                 "total", "least", "hash_count", "hashes", "filtered"),
    "hash_groups": select_inputs(f"SELECT md5(kind) AS hash, sum(quantity) AS quantity {LINES} GROUP BY 1", "hash", "quantity"),
    "hash_counts": Query(f"-- keys: all\nSELECT md5(kind) AS hash, count(*) AS line_count {LINES} GROUP BY 1", ("hash", "line_count")),
    "filtered_count": Query(f"-- keys: all\nSELECT count(*) AS line_count, count(*) FILTER (WHERE is_billable AND quantity > 2) AS billed {LINES}", ("billed",)),
    "hash_windows": select_inputs(f"""SELECT l.id, sum(quantity) OVER (PARTITION BY md5(kind)) AS quantity,
                                      rank() OVER (ORDER BY order_id, ascii(md5(kind))) AS rank, sum(ascii(md5(kind))) OVER (ORDER BY l.id) AS total
                                      {LINES} ORDER BY l.id""", "quantity", "rank", "total"),
    "distinct_hashes": select_inputs(f"SELECT count(*) AS hash_count FROM (SELECT DISTINCT md5(kind) {LINES}) AS hashes", "hash_count"),
    "large_hash_totals": select_inputs(f"""SELECT sum(quantity) AS quantity FROM (SELECT sum(quantity) AS quantity {LINES}
                                           GROUP BY order_id HAVING max(ascii(md5(kind))) > 80) AS totals""", "quantity"),
    "first_hash_lines": select_inputs(f"""SELECT o.id, (SELECT l.id FROM lines l WHERE l.order_id = o.id ORDER BY ascii(md5(kind)), l.id LIMIT 1)
                                          AS line_id FROM orders o WHERE {MINE} ORDER BY o.id""", "line_id"),
}
QUERY_SQL = {name: query.sql for name, query in QUERIES.items()}


def create_writes(mutation_names, round_count):
    """Each round has every mutation once, in a random order and with random arguments. `MUSTER_TEST_SEED` selects others."""
    generator = random.Random(int(os.environ.get("MUSTER_TEST_SEED", "1")))
    order_ids, line_ids, writes = [1, 2, 3], list(range(1, 9)), []

    def draw_time():
        return f"{generator.randrange(23):02}:{generator.randrange(60):02}:{generator.choice([0, 30, 59]):02}.{generator.choice([25, 449, 5, 951, 9999])}"

    def draw_timestamp():
        return f"{generator.choice(['1999-12-31', '2030-01-31', '2030-02-04', '2030-02-12'])}T{draw_time()}"

    def draw_price():
        return f"{generator.randrange(1, 300)}.{generator.choice(['5', '005', '995', '25'])}"

    for new_id, name in enumerate((name for _ in range(round_count) for name in generator.sample(mutation_names, len(mutation_names))), 100):
        key = generator.choice(["brake", "door", "checks", "é"])
        values = {
            "id": generator.choice([1, 2]), "new_id": new_id, "order_id": generator.choice(order_ids), "line_id": generator.choice(line_ids),
            "text": f"it's \"{new_id}\"", "kind": generator.choice(["part", "labor", "fee"]), "quantity": generator.randrange(1, 9),
            "price": draw_price(), "prices": [draw_price(), None], "flag": generator.random() < 0.5, "key": key,
            "document": {key: generator.choice([None, "fail", [new_id], {"seen": True}])},
            "path": generator.choice([["site", "gate"], ["site", "gate", "code"], ["notes"], ["missing", "child"]]),
            "time": draw_time(), "local_time": draw_timestamp(), "instant": draw_timestamp() + "Z", "instants": [draw_timestamp() + "Z", None],
            "duration": f"{generator.randrange(30)} mons {generator.randrange(3)} days {generator.choice('+-')}{draw_time()}",
            "code": generator.choice(["a", "ab", "é1 "]), "codes": ["x", "yz"], "bits": generator.choice(["1", "011", "101101"]),
            "address": f"10.0.0.{new_id % 200}",
        }
        writes.append((name, {parameter: values[parameter] for parameter in list_parameters(MUTATIONS[name])}))
        if name == "remove_line":
            line_ids.remove(values["line_id"])
        {"add_order": order_ids, "add_line": line_ids}.get(name, []).append(new_id)
    return writes


PARAMETER = re.compile(r"(?<![:\w]):([a-z_]+)")


def list_parameters(sql):
    return sorted(set(PARAMETER.findall(sql)) - {"auth_owner_id"})


def bind_arguments(sql, arguments):
    def format_argument(match):
        value = {"auth_owner_id": 1, **arguments}[match[1]]
        if isinstance(value, list):
            return format_literal("{" + json.dumps(value, ensure_ascii=False)[1:-1] + "}")
        return format_literal(json.dumps(value) if isinstance(value, dict) else value) if not isinstance(value, int) else str(value)
    return PARAMETER.sub(format_argument, sql)


def compute_results(cluster, writes):
    """The rows of each query before the first of `writes` and after each. The transaction is rolled back."""
    members = (f"'{name}', (SELECT coalesce(json_agg(result), '[]') FROM ({bind_arguments(query.sql, {})}) AS result)" for name, query in QUERIES.items())
    statements = [bind_arguments(MUTATIONS[name], arguments) for name, arguments in writes]
    sql = "".join(f"{statement}; EXECUTE results;\n" for statement in ["", *statements])
    output = cluster.run_sql(f"BEGIN; SET TimeZone = UTC; PREPARE results AS SELECT jsonb_build_object({', '.join(members)});\n{sql} ROLLBACK")
    return [parse_json(line) for line in output.splitlines()]


def normalize_scalar(value):
    """A numeric keeps its scale. The JSON of a result and that of PostgreSQL differ in its quotes, and in the offset of a timestamp."""
    if isinstance(value, bool) or value is None:
        return value
    return re.sub(r"(?<=:\d\d)([.\d]*)(Z|\+00:00)$", r"\1", format(value, "f") if isinstance(value, Decimal) else str(value))


def is_match(shown, expected, path, may_be_unknown):
    """Whether `shown` is `expected`, apart from the members and elements for whose paths `may_be_unknown` holds."""
    if isinstance(shown, dict) and isinstance(expected, dict):
        return shown.keys() <= expected.keys() and all(
            is_match(shown[key], value, f"{path}.{key}", may_be_unknown) if key in shown else may_be_unknown(f"{path}.{key}")
            for key, value in expected.items())
    if isinstance(shown, list) and isinstance(expected, list):
        return len(shown) == len(expected) and all((left is None and may_be_unknown(f"{path}.")) or is_match(left, right, path, may_be_unknown)
                                                   for left, right in zip(shown, expected))
    return normalize_scalar(shown) == normalize_scalar(expected)


def find_violation(query, result, expected_rows, may_lack_operands=False):
    """Describes how `result` differs from `expected_rows`. With `may_lack_operands`, any value may be unknown."""
    marks = {row["index"]: row for row in result["pending_rows"]}
    may_doubt = result["is_awaiting_confirmation"] or not query.is_aggregate
    remaining_rows, has_unknown_row = list(expected_rows), False
    # A row stays while the device cannot decide these clauses for it.
    may_have_extra_rows = may_lack_operands and result["is_awaiting_confirmation"] and re.search("HAVING|DISTINCT ON", query.sql)

    def may_be_unknown(path):
        return may_doubt and (may_lack_operands or path in query.unknown_names)

    for index, row in enumerate(result["rows"]):
        unknown_columns, predicted_columns = (marks.get(index, {}).get(member, []) for member in ("unknown_columns", "predicted_columns"))
        if not all(map(may_be_unknown, unknown_columns)):
            return f"{unknown_columns} are unknown in {row}, and is_awaiting_confirmation is {result['is_awaiting_confirmation']}"
        # A row whose first column is unknown is the group of the rows whose keys are.
        if "GROUP BY 1" in query.sql and re.search(r"AS (\w+)", query.sql)[1] in unknown_columns and not query.sql.endswith("ORDER BY 1"):
            has_unknown_row = True
            continue
        matches = (expected for expected in remaining_rows if all(
            name in unknown_columns or is_match(row[name], value, name, may_be_unknown if name in predicted_columns else lambda _: False)
            for name, value in expected.items()))
        if (match := next(matches, None)) is not None:
            remaining_rows.remove(match)
        elif not may_have_extra_rows:
            return f"it shows {row} with {marks.get(index)}; expected one of {remaining_rows}"
    return f"it lacks {remaining_rows}" if remaining_rows and not has_unknown_row else None


def list_violations(cluster, writes, may_lack_operands=False):
    """Makes `writes` offline on one device per query, which has only that query open. Returns the first violation of each."""
    expected, token = compute_results(cluster, writes), cluster.create_token(1)

    def find_first_violation(name):
        device = cluster.open_device(token=token)
        device.subscribe(name)
        device.wait_for_status(name, "current")
        device.set_online(False)
        for write, results in zip([None, *writes, "restart"], [*expected, expected[-1]]):
            if write == "restart":
                device.restart("--offline")
            elif write:
                device.run_mutation(write[0], **write[1])
            if violation := find_violation(QUERIES[name], device.last_results[name], results[name], may_lack_operands):
                break
        device.stop()
        return violation and f"{name} after {write}: {violation}"[:1500]

    with ThreadPoolExecutor(4) as executor:
        return list(filter(None, executor.map(find_first_violation, cluster.queries)))
