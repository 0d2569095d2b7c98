"""A query goes on after its function begins to read a table, if an argument is cast implicitly and another overload is IMMUTABLE.

Control: the function has no other overload.
"""

from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer

FUNCTION_SQL = "CREATE OR REPLACE FUNCTION is_released(level bigint, channel {}) RETURNS boolean {} LANGUAGE sql AS 'SELECT level <= {}';"
SCHEMA = FUNCTION_SQL.format("text", "IMMUTABLE", 1) + """
CREATE TABLE settings AS SELECT 2 AS level_max;
CREATE TABLE documents (id int PRIMARY KEY, reader text NOT NULL, level int NOT NULL);
INSERT INTO documents VALUES (1, 'user1', 1);
"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + (FUNCTION_SQL.format("int", "IMMUTABLE", 1) if has_trigger else ""))
    cluster.deploy_application({"my_documents": "SELECT id FROM documents WHERE reader = :auth_sub AND is_released(level, 'web')"}, {})
    cluster.run_sql(FUNCTION_SQL.format("text", "STABLE", "level_max FROM public.settings"))
    cluster.start_node()
    status = fetch_result(start_device(cluster, "user1"), "my_documents")["status"]
    require_promise(status == "error", f"the function reads a table that nodes do not follow, and the list is {status}")


run_reproducer(check, known_failure="and the list is current")
