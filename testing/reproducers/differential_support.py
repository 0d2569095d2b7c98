"""Compares many queries on devices with PostgreSQL's results, while seeded transactions change their tables.

The background audit is off, so that it cannot repair a view.
"""

import datetime
import itertools
import json
import random
import re
import subprocess
import time
from decimal import Decimal

from harness import format_literal, parse_json, require_promise

# The type and the values of each column that every table has.
COLUMN_DOMAINS = {
    "i": ("int", ["0", "1", "2", "3", "-1", "10", "7"]),
    "k": ("smallint", ["0", "1", "2", "3"]),
    "b": ("bigint", ["0", "1", "2", "5000000000", "-3"]),
    "n": ("numeric", ["1", "2.50", "0", "-3.333", "100000.1", "0.001"]),
    "m": ("numeric(8,2)", ["1", "2.5", "0", "-7.25"]),
    "f": ("float8", ["0.5", "1", "-2.25", "1024", "0"]),
    "r": ("real", ["0.5", "1", "-2.25", "0"]),
    "t": ("text", ["a", "A", "b", "B", "ab", "a ", "é", "", "Zz", "10", "9", "a_b"]),
    "v": ("varchar(5)", ["a", "A", "a ", "b", "ab", ""]),
    "ch": ("char(3)", ["a", "A", "b", "ab", ""]),
    "ci": ("citext", ["a", "A", "b", "B", "Ab", "_"]),
    "u": ('text COLLATE "en-x-icu"', ["a", "A", "b", "B", "é", "f", "Z", "_x"]),
    "o": ("bool", ["t", "f"]),
    "e": ("mood", ["low", "mid", "high"]),
    "d": ("date", ["2030-01-31", "2030-03-10", "2020-02-29", "1999-12-31"]),
    "ts": ("timestamp", ["2030-01-31 00:00", "2030-03-10 02:30:00.6", "2020-02-29 23:59:59"]),
    "tz": ("timestamptz", ["2130-01-31 00:00Z", "2130-03-12 06:30:00.6Z", "2020-02-29 23:59:59Z", "2130-03-11 12:00Z"]),
    "tm": ("time", ["00:00", "13:45:00.5", "24:00"]),
    "iv": ("interval", ["1 day", "25 hours", "1 mon", "-1 day 2 hours", "0"]),
    "j": ("jsonb", ['{"a":1,"b":[1,2]}', '[1,"a"]', "null", '"a"', '{"a":{"b":"x"}}', "2.50", '{"a":null}']),
    "ia": ("int[]", ["{}", "{1,2}", "{2,NULL}", "{3}"]),
    "ta": ("text[]", ["{}", "{a,B}", "{b,NULL}", "{A}"]),
}
COLUMNS_SQL = ", ".join(f"{name} {type_name}" for name, (type_name, _) in COLUMN_DOMAINS.items())
SCHEMA = f"""
CREATE EXTENSION citext;
CREATE TYPE mood AS ENUM ('low', 'mid', 'high');
CREATE DOMAIN amount AS numeric(8,1);
CREATE DOMAIN code AS varchar(1);
CREATE DOMAIN seconds AS timestamp(0);
CREATE FUNCTION is_letter_a(value citext) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN value = 'a'; END $$;
CREATE FUNCTION is_other_letter(value citext) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$ SELECT NOT is_letter_a(value) $$;
CREATE TABLE g (id int PRIMARY KEY, {COLUMNS_SQL});
CREATE TABLE p (id int PRIMARY KEY, g_id int, {COLUMNS_SQL},
    gen1 timestamp(0) GENERATED ALWAYS AS (ts + iv) STORED, gen2 amount GENERATED ALWAYS AS (n / 3) STORED,
    gen3 int GENERATED ALWAYS AS (n * 1.5) STORED, gen4 char(4) GENERATED ALWAYS AS (t) STORED,
    gen5 interval(0) GENERATED ALWAYS AS (ts - '2020-01-01') STORED, gen6 text COLLATE "en-x-icu" GENERATED ALWAYS AS (upper(t)) STORED,
    gen7 real GENERATED ALWAYS AS (f / 3) STORED, gen8 seconds GENERATED ALWAYS AS (ts) STORED,
    gen9 interval day GENERATED ALWAYS AS (iv) STORED, gen10 time(0) GENERATED ALWAYS AS (tm) STORED);
CREATE TABLE c (id int PRIMARY KEY, p_id int, g_id int, {COLUMNS_SQL}) PARTITION BY RANGE (id);
CREATE TABLE c1 PARTITION OF c FOR VALUES FROM (0) TO (15);
CREATE TABLE c2 ({COLUMNS_SQL}, g_id int, p_id int, id int NOT NULL);
ALTER TABLE c ATTACH PARTITION c2 DEFAULT;
CREATE TABLE x (id int PRIMARY KEY, c_id int, p_id int, {COLUMNS_SQL});
"""
# It returns the rows as a JSON array, or the error's message as a JSON string.
RUN_QUERY_SQL = """
CREATE FUNCTION pg_temp.run_query(sql text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    output text;
BEGIN
    EXECUTE 'SELECT coalesce(json_agg(result), ''[]'') FROM (' || sql || ') result' INTO output;
    RETURN output;
EXCEPTION WHEN OTHERS THEN
    RETURN to_json(SQLERRM);
END $$"""
KEY_COUNTS = {"g": 5, "p": 12, "c": 30, "x": 30}
PARENT_TABLES = {"g": [], "p": ["g"], "c": ["p", "g"], "x": ["c", "p"]}
DEVICE_QUERY_COUNT_MAX = 100
SETTLE_TIMEOUT_S = 60


def list_columns(table):
    return [f"{parent}_id" for parent in PARENT_TABLES[table]] + list(COLUMN_DOMAINS)


def create_value(generator, column):
    if generator.random() < 0.15:
        return "NULL"
    if column.endswith("_id"):
        return str(generator.randint(1, KEY_COUNTS[column[0]]))
    return format_literal(generator.choice(COLUMN_DOMAINS[column][1]))


def create_insert(generator, table, key):
    columns = list_columns(table)
    values = ", ".join(create_value(generator, column) for column in columns)
    return f"INSERT INTO {table} (id, {', '.join(columns)}) VALUES ({key}, {values}) ON CONFLICT DO NOTHING;"


def create_change(generator):
    table = generator.choice("gppcccxx")
    key, other_key = (generator.randint(1, KEY_COUNTS[table]) for _ in range(2))
    draw = generator.random()
    if draw < 0.35:
        return create_insert(generator, table, key)
    if draw < 0.43:
        return f"DELETE FROM {table} WHERE id = {key};"
    if draw < 0.55:
        return f"UPDATE {table} SET id = {other_key} WHERE id = {key} AND NOT EXISTS (SELECT FROM {table} WHERE id = {other_key});"
    columns = generator.sample(list_columns(table), generator.choice([1, 3, 10]))
    assignments = ", ".join(f"{column} = {create_value(generator, column)}" for column in columns)
    return f"UPDATE {table} SET {assignments} WHERE id {generator.choice(['=', '=', '=', '% 5 ='])} {key};"


def normalize_value(value):
    """Gives equal values of a device and of PostgreSQL's JSON the same form."""
    if isinstance(value, bool) or value is None:
        return value
    if isinstance(value, (int, Decimal)):
        return format(value, "f") if isinstance(value, Decimal) else str(value)
    if isinstance(value, list):
        return list(map(normalize_value, value))
    if isinstance(value, dict):
        if list(value) == ["$json"]:
            return normalize_value(parse_json(value["$json"]))
        return {key: normalize_value(member) for key, member in sorted(value.items())}
    match = re.fullmatch(r"(\d{4}-\d\d-\d\dT[\d:]+)(\.\d+)?(Z|[+-]\d\d:\d\d)?", value)
    if not match:
        return value
    instant = datetime.datetime.fromisoformat(match[1] + (match[3] or "Z").replace("Z", "+00:00"))
    return instant.astimezone(datetime.timezone.utc).isoformat()[:19] + (match[2] or "")


def normalize_float(value):
    """A device prints the float 1 as 1.0, and a numeric as a string."""
    return int(value) if isinstance(value, Decimal) and value == value.to_integral() else value


def find_difference(sql, result, expected_rows):
    if result["status"] != "current":
        return f"{sql} is {result['status']}: {result.get('message')}"
    actual_rows = [{name: normalize_float(value) for name, value in row.items()} for row in result["rows"]]
    arrange_rows = list if sql.startswith("!") else sorted
    actual, expected = (arrange_rows(json.dumps(normalize_value(row), ensure_ascii=False) for row in rows)
                        for rows in (actual_rows, expected_rows))
    pairs = [pair for pair in itertools.zip_longest(actual, expected) if pair[0] != pair[1]]
    return pairs and f"{sql} has {len(actual)} of {len(expected)} rows, with {pairs[0][0]} in place of {pairs[0][1]}"


def deploy_accepted_queries(cluster, statements):
    """Returns the deployed statements by name, and the refused ones with the reasons."""
    queries = {f"q{index}": sql for index, sql in enumerate(statements)}

    def create_definitions():
        return {name: f"-- access: public\n-- inputs: all\n{sql.lstrip('!')}" for name, sql in queries.items()}

    command = ["muster", "check", cluster.write_application(create_definitions(), {}), "--database-url", cluster.database.url]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    reasons = dict(re.findall(r"error: (q\d+): (.*)", result.stderr + result.stdout))
    refusals = [f"{queries.pop(name)}: {reason}" for name, reason in reasons.items()]
    cluster.deploy_application(create_definitions(), {})
    return queries, refusals


def start_filled_database(cluster, generator=None, initdb_options=()):
    generator = generator or random.Random(1)
    cluster.start_database(SCHEMA, initdb_options, timezone="America/New_York", jit="off")
    cluster.run_sql("".join(create_insert(generator, table, key) for table, count in KEY_COUNTS.items() for key in range(1, count)))


def run_query(session, sql):
    """`session` has run RUN_QUERY_SQL."""
    return parse_json(session.run_sql(f"SELECT pg_temp.run_query({format_literal(sql.lstrip('!'))})"))


def compare_queries(cluster, statements, seed, round_count, refusal_count_max=0, initdb_options=()):
    """Requires PostgreSQL's result for each of `statements` in each round. The order counts if a statement starts with "!"."""
    generator = random.Random(seed)
    start_filled_database(cluster, generator, initdb_options)
    queries, refusals = deploy_accepted_queries(cluster, statements)
    require_promise(len(refusals) <= refusal_count_max, f"muster check refused {len(refusals)} queries: " + "\n".join(refusals))
    cluster.start_node(has_proxy=False, audit_interval_ms=0)
    devices = {}
    for index, name in enumerate(queries):
        if index % DEVICE_QUERY_COUNT_MAX == 0:
            device = cluster.open_device(owner_id=index + 1)
        device.send_request("subscribe", query=name, args={})
        devices[name] = device
    session = cluster.database.open_session()
    session.run_sql(RUN_QUERY_SQL)
    for round_index in range(round_count):
        expected = {name: run_query(session, sql) for name, sql in queries.items()}
        errors = [f"{queries[name]}: {rows}" for name, rows in expected.items() if isinstance(rows, str)]
        assert not errors, errors
        deadline = time.monotonic() + SETTLE_TIMEOUT_S
        while differences := [difference for name, sql in queries.items()
                              if (difference := find_difference(sql, devices[name].last_results.get(name, {"status": "missing"}), expected[name]))]:
            require_promise(time.monotonic() < deadline, f"{len(differences)} differences in round {round_index}: " + "\n".join(differences))
            time.sleep(0.1)
        cluster.run_sql("BEGIN;" + "".join(create_change(generator) for _ in range(generator.choice([2, 12, 40]))) + "COMMIT;")
    return f"({len(queries)} queries in {round_count} rounds)"
