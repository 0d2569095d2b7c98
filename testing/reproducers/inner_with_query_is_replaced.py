"""MU1: an inner WITH query with the name of an outer one keeps its meaning, or the statement is refused.

Control: the inner query has another name.
"""

from harness import run_reproducer
from writes_finds_support import check_same_effect

SCHEMA = """
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, task_count bigint, open_count bigint);
CREATE TABLE tasks (id bigint PRIMARY KEY, owner_id int NOT NULL, job_id bigint NOT NULL, is_done boolean NOT NULL);
INSERT INTO jobs VALUES (1, 1);
INSERT INTO tasks VALUES (1, 1, 1, true), (2, 1, 1, true), (3, 1, 1, false);
"""
QUERIES = {"all_jobs": "SELECT id, task_count, open_count FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
TASKS_SQL = "SELECT id FROM tasks WHERE job_id = :id AND owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    name = "selected" if has_trigger else "open_tasks"
    sql = f"""-- access: public
WITH selected AS ({TASKS_SQL})
UPDATE jobs SET task_count = (SELECT count(*) FROM selected),
                open_count = (WITH {name} AS ({TASKS_SQL} AND NOT is_done) SELECT count(*) FROM {name})
WHERE id = :id AND owner_id = :auth_owner_id"""
    return check_same_effect(cluster, SCHEMA, QUERIES, sql, {"id": 1}, "SELECT task_count || ' tasks, ' || open_count || ' open' FROM jobs")


run_reproducer(check)
