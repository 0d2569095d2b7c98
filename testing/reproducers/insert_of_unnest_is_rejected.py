"""MU4: `INSERT ... SELECT unnest(:ids), unnest(:labels)` may insert several rows.

Control: the function is in FROM.
"""

from harness import run_reproducer
from writes_finds_support import check_same_effect

SCHEMA = "CREATE TABLE tasks (id bigint PRIMARY KEY, owner_id int NOT NULL, label text NOT NULL)"
QUERIES = {"all_tasks": "SELECT id, label FROM tasks WHERE owner_id = :auth_owner_id ORDER BY id"}
SELECT_LIST_SQL = "SELECT unnest(:ids::bigint[]), :auth_owner_id, unnest(:labels::text[])"
FROM_SQL = "SELECT task.id, :auth_owner_id, task.label FROM unnest(:ids::bigint[], :labels::text[]) AS task (id, label)"


def check(cluster, has_trigger):
    sql = f"INSERT INTO tasks (id, owner_id, label) {SELECT_LIST_SQL if has_trigger else FROM_SQL}"
    return check_same_effect(cluster, SCHEMA, QUERIES, sql, {"ids": [1, 2], "labels": ["drain", "refill"]},
                             "SELECT count(*) || ' tasks' FROM tasks")


run_reproducer(check)
