"""A query fails once the function that it resolves to is no longer IMMUTABLE, whatever the function's other overloads are.

Control: only the other overloads stop being IMMUTABLE.
"""

from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer

# By function: its parameters, and a condition that calls it. Each also has an overload with OTHER_PARAMETERS.
CALLS = {
    "with_cast": ("bigint, text", "with_cast(level, 'web, (mobile')"),
    "with_default": ("bigint, text DEFAULT ''", "with_default(level)"),
    "with_domain": ("rank", "with_domain(level)"),
    "with_any_type": ("anyelement, int[]", "with_any_type(level, ARRAY[1, id])"),
    "with_list": ("VARIADIC bigint[]", "with_list(level, id, 3)"),
    "behind_operator": ("bigint, bigint", "level <-> 1"),
    "behind_cast": ("int", "(level::answer)::text = '(t)'"),
}
OTHER_PARAMETERS = "uuid, uuid"


def create_function_sql(name, parameters, volatility):
    result_type, value = ("answer", "ROW(true)::public.answer") if name == "behind_cast" else ("boolean", "true")
    return f"CREATE OR REPLACE FUNCTION {name}({parameters}) RETURNS {result_type} {volatility} LANGUAGE sql AS 'SELECT {value}';"


SCHEMA = """
CREATE DOMAIN rank AS int NOT NULL;
CREATE TYPE answer AS (value boolean);
CREATE TABLE documents (id int PRIMARY KEY, reader text NOT NULL, level int NOT NULL);
INSERT INTO documents VALUES (1, 'user1', 1);
""" + "".join(create_function_sql(name, own, "IMMUTABLE") for name, call in CALLS.items() for own in (call[0], OTHER_PARAMETERS)) + """
CREATE OPERATOR <-> (LEFTARG = bigint, RIGHTARG = bigint, FUNCTION = behind_operator);
CREATE OPERATOR <-> (LEFTARG = uuid, RIGHTARG = uuid, FUNCTION = behind_operator);
CREATE CAST (int AS answer) WITH FUNCTION behind_cast(int);
"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({name: f"SELECT id FROM documents WHERE reader = :auth_sub AND {call[1]}" for name, call in CALLS.items()}, {})
    cluster.run_sql("".join(create_function_sql(name, call[0] if has_trigger else OTHER_PARAMETERS, "STABLE") for name, call in CALLS.items()))
    cluster.start_node()
    device = start_device(cluster, "user1")
    for name in CALLS:
        result = fetch_result(device, name)
        is_expected = f"{name} is no longer IMMUTABLE" in result.get("message", "") if has_trigger else result["rows"] == [{"id": 1}]
        require_promise(is_expected, f"{name} is {result['status']}: {result.get('message')}")


run_reproducer(check)
