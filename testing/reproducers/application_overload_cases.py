"""P4: a query uses the operators, functions and casts that the application defines for domains and built-in types, or it fails.

Control: the application defines none.
"""

import os

from database_support import require_settled, require_within, try_deploy
from harness import require_promise, run_cases, run_command

SCHEMA = """
CREATE DOMAIN code AS text;
CREATE TYPE grade AS ENUM ('low', 'high');
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, quantity int, weight numeric, code code, old_code code,
                    name text, label varchar(20), sizes int[], grade grade, old_grade grade);
CREATE INDEX ON parts (owner_id);
INSERT INTO parts VALUES (1, 1, 2, 2.4, 'a', 'A', 'A', 'Bolt', '{1}', 'low', 'high'), (2, 1, 3, 3, 'b', 'c', 'b', 'Nut', '{2}', 'low', 'low');
CREATE FUNCTION describe(text) RETURNS text IMMUTABLE RETURN 'a text';
"""
OVERLOADS_SQL = """
CREATE FUNCTION is_close(int, numeric) RETURNS boolean IMMUTABLE RETURN abs($1 - $2) < 0.5;
CREATE OPERATOR = (LEFTARG = int, RIGHTARG = numeric, FUNCTION = is_close);
CREATE FUNCTION is_same_code(code, code) RETURNS boolean IMMUTABLE RETURN lower($1) = lower($2);
CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_same_code);
CREATE FUNCTION join_codes(code, code) RETURNS text IMMUTABLE RETURN $1::text || '/' || $2::text;
CREATE OPERATOR || (LEFTARG = code, RIGHTARG = code, FUNCTION = join_codes);
CREATE FUNCTION has_any_size(int[], int[]) RETURNS boolean IMMUTABLE RETURN true;
CREATE OPERATOR && (LEFTARG = int[], RIGHTARG = int[], FUNCTION = has_any_size);
CREATE FUNCTION is_any_grade(grade, grade) RETURNS boolean IMMUTABLE RETURN true;
CREATE OPERATOR = (LEFTARG = grade, RIGHTARG = grade, FUNCTION = is_any_grade);
CREATE FUNCTION upper(code) RETURNS text IMMUTABLE RETURN 'CODE';
CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE RETURN 'label';
CREATE FUNCTION round(float8, int) RETURNS numeric IMMUTABLE RETURN 7;
CREATE FUNCTION describe(code) RETURNS text IMMUTABLE RETURN 'a code';
CREATE FUNCTION format_quantity(smallint) RETURNS text IMMUTABLE RETURN repeat('I', $1);
CREATE CAST (smallint AS text) WITH FUNCTION format_quantity(smallint);
CREATE FUNCTION merge_codes(code, code) RETURNS code STRICT IMMUTABLE RETURN 'many';
CREATE AGGREGATE max(code) (SFUNC = merge_codes, STYPE = code);
"""
OWN_PARTS = "FROM parts WHERE owner_id = :auth_owner_id"


def create_queries(prefix, expressions):
    return {f"{prefix}_{index}": f"SELECT id, {sql} AS value {OWN_PARTS} ORDER BY id" for index, sql in enumerate(expressions)}


AFFECTED_QUERIES = create_queries("affected", [
    "quantity = weight", "code = old_code", "code = 'A'", "code IN (old_code, 'x')", "code IS DISTINCT FROM old_code",
    "nullif(code, old_code)", "CASE code WHEN old_code THEN 1 END", "name::code = code", "code || old_code", "sizes && ARRAY[9]",
    "grade = old_grade", "upper(code)", "lower(label)", "round(quantity, 1) > 5", "describe(code)", "quantity::smallint::text",
]) | {"close_parts": f"SELECT id {OWN_PARTS} AND quantity = weight ORDER BY id",
      "searched_parts": f"SELECT id {OWN_PARTS} AND (code = :code OR old_code = :code) ORDER BY id"}
UNAFFECTED_QUERIES = create_queries("unaffected", ["quantity = 2", "name = code", "upper(name)", "lower(name)", "name NOT IN ('A', 'x')",
                                                   "describe(name)", "weight::text"])
# Muster rewrites each, evaluates it on the device, or does not follow its domain.
UNDELEGATED_QUERIES = create_queries("undelegated", [
    "coalesce(code, old_code) = old_code", "code = old_code OR greatest(code, code) = old_code", "code NOT IN (old_code)",
    "(code, id) < (old_code, 9)", "pg_catalog.upper(code)",
]) | {"largest_code": f"-- inputs: parts\nSELECT max(code) {OWN_PARTS}",
      "equal_extremes": f"-- inputs: parts\nSELECT min(quantity) = min(weight) AS value {OWN_PARTS}"}


def open_device(cluster, queries):
    device = cluster.open_device()
    for name, sql in queries.items():
        device.subscribe(name, **({"code": "B"} if " :code" in sql else {}))
    return device


def require_failures(device, names, has_trigger):
    """Requires the queries of `names` to fail after the overloads, and the others to equal PostgreSQL's results."""
    def list_problems():
        failed = {name for name, result in device.last_results.items() if "was not compiled for the application's overload" in result.get("message", "")}
        expected = set(names if has_trigger else ())
        return [*(failed ^ expected), *filter(None, map(device.find_difference, set(device.subscriptions) - expected))]
    require_within(lambda: not list_problems(), list_problems)


def overloads_before_deployment(cluster, has_trigger):
    queries = AFFECTED_QUERIES | UNAFFECTED_QUERIES
    cluster.start(SCHEMA + OVERLOADS_SQL * has_trigger, queries, {})
    device = open_device(cluster, queries)
    require_settled(device)
    cluster.run_sql("UPDATE parts SET weight = weight + 0.3, old_code = upper(code::text)")
    require_settled(device)


def undelegated_overloads_are_reexecuted(cluster, has_trigger):
    queries = UNDELEGATED_QUERIES | {"codes": f"SELECT id, code, old_code {OWN_PARTS} ORDER BY id"}
    cluster.start(SCHEMA + OVERLOADS_SQL * has_trigger, queries, {})
    require_settled(open_device(cluster, queries))
    refusal = try_deploy(cluster, queries | {"derived": "SELECT id FROM codes WHERE code = old_code"}, {})
    require_promise(("the application" in (refusal or "").split("error: the application was refused")[0]) == has_trigger, f"derived: {refusal}")


def overloads_after_deployment(cluster, has_trigger):
    queries = AFFECTED_QUERIES | UNAFFECTED_QUERIES
    cluster.start(SCHEMA, queries | {"largest_code": UNDELEGATED_QUERIES["largest_code"]}, {})
    device = open_device(cluster, cluster.queries)
    require_settled(device)
    cluster.run_sql(OVERLOADS_SQL * has_trigger)
    require_failures(device, [*AFFECTED_QUERIES, "largest_code"], has_trigger)
    device.stop()
    cluster.queries = queries
    run_command("muster", "deploy", cluster.write_application(queries, {}), "--database-url", cluster.database.url, "--retire-old")
    cluster.wait_for_nodes()
    require_settled(open_device(cluster, queries))


def unused_overloads_do_not_change_fetches(cluster, has_trigger):
    """PostgreSQL resolves no literal or parameter of these queries to an overload, but a fetch gives each one its base type."""
    operators_sql = "".join(f"""
CREATE FUNCTION match_all_{index}({left}, {right}) RETURNS boolean IMMUTABLE RETURN true;
CREATE OPERATOR {name} (LEFTARG = {left}, RIGHTARG = {right}, FUNCTION = match_all_{index});""" for index, (name, left, right) in enumerate([
        ("=", "code", "text"), ("<", "code", "text"), ("=", "varchar", "text"), ("=", "quantity", "bigint")]))
    conditions = ["code = 'a'", "code < 'b'", "code IN ('a', 'x')", "code IS DISTINCT FROM 'a'", "nullif(code, 'a') IS NULL", "label = 'Nut'"]
    queries = {f"filtered_{index}": f"SELECT id, describe(name) AS value {OWN_PARTS} AND {sql} ORDER BY id LIMIT 1"
               for index, sql in enumerate(conditions + [f"NOT ({sql})" for sql in conditions])}
    queries["boxes"] = """SELECT boxes.id, describe(parts.name) AS value FROM parts JOIN boxes ON boxes.part_id = parts.id
                          WHERE parts.owner_id = :auth_owner_id ORDER BY boxes.id"""
    cluster.start(SCHEMA + """
CREATE DOMAIN quantity AS int;
CREATE TABLE boxes (id int PRIMARY KEY, part_id quantity NOT NULL REFERENCES parts);
INSERT INTO parts (id, owner_id) VALUES (3, 2);
INSERT INTO boxes VALUES (1, 1), (2, 2), (3, 3);""" + operators_sql * has_trigger, queries, {})
    require_settled(open_device(cluster, queries))


def released_plans_fail(cluster, has_trigger):
    # 0.3.0 delegates these two.
    affected_queries = {name: sql for name, sql in AFFECTED_QUERIES.items() if "grade" not in sql and "lower(label)" not in sql}
    cluster.queries = affected_queries | {"unaffected": UNAFFECTED_QUERIES["unaffected_0"]}
    cluster.start_database(SCHEMA + OVERLOADS_SQL * has_trigger)
    run_command(os.environ["MUSTER_LAST_RELEASE"], "deploy", cluster.write_application(cluster.queries, {}), "--database-url", cluster.database.url)
    cluster.start_node()
    require_failures(open_device(cluster, cluster.queries), affected_queries, has_trigger)


def pending_write_does_not_ignore_overloads(cluster, has_trigger):
    mutations = {"rename_part": "UPDATE parts SET name = (code || old_code) || upper(code) WHERE id = :id AND owner_id = :auth_owner_id"}
    cluster.start(SCHEMA + OVERLOADS_SQL * has_trigger, {"my_parts": f"SELECT id, name, code, old_code {OWN_PARTS} ORDER BY id"}, mutations)
    device = cluster.open_device("my_parts")
    device.set_online(False)
    device.run_mutation("rename_part", id=1)
    device.wait_until_idle()
    name = device.get_rows("my_parts")[0]["name"]
    require_promise(name == (None if has_trigger else "aAA"), f"the pending write shows {name}")
    device.set_online(True)
    require_settled(device)


run_cases(overloads_before_deployment, undelegated_overloads_are_reexecuted, overloads_after_deployment, released_plans_fail,
          unused_overloads_do_not_change_fetches, pending_write_does_not_ignore_overloads)
