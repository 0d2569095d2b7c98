"""Regression test: a write is `claims_changed` if it stores a changed claim through code that its function's body does not name.

Control: a claim changes that nothing reads.
"""

from harness import run_reproducer
from indirect_claim_support import CLAIMS, check_readers

INSERT_SQL = "INSERT INTO charges VALUES (owner, {})"
FUNCTION_SQL = "CREATE FUNCTION {} RETURNS int LANGUAGE sql STABLE AS $$ SELECT {} $$"
CASES = {
    "default_value": (FUNCTION_SQL.format("choose_depot(id int DEFAULT get_depot())", "id"), INSERT_SQL.format("choose_depot()")),
    "default_name": (FUNCTION_SQL.format("get_claim(name text DEFAULT 'depot_id')", f"({CLAIMS} ->> name)::int"), INSERT_SQL.format("get_claim()")),
    "record_type": ("CREATE TYPE token AS (depot_id int)", INSERT_SQL.format(f"(json_populate_record(NULL::token, {CLAIMS})).*")),
    "computed_setting": ("", INSERT_SQL.format("(current_setting('request.' || 'jwt.claims')::json ->> 'depot_id')::int")),
    "own_operator": (FUNCTION_SQL.format("add_depot(int)", "$1 + get_depot()") + "; CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = add_depot)",
                     INSERT_SQL.format("### 0")),
    "own_aggregate": (FUNCTION_SQL.format("keep_depot(int, int)", "get_depot()") + "; CREATE AGGREGATE any_depot(int) (SFUNC = keep_depot, STYPE = int)",
                      INSERT_SQL.format("(SELECT any_depot(0))")),
    "own_cast": (FUNCTION_SQL.format("convert_point(point)", "get_depot()") + "; CREATE CAST (point AS int) WITH FUNCTION convert_point",
                 INSERT_SQL.format("point(0, 0)::int")),
    "computed_table": ("CREATE TABLE visits_history (depot_id int DEFAULT get_depot())",
                       "EXECUTE format('INSERT INTO %I DEFAULT VALUES', 'visits' || '_history')"),
}


def check(cluster, has_trigger):
    check_readers(cluster, CASES, has_trigger)


run_reproducer(check)
