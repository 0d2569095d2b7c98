"""Regression test: `muster check` accepts a polymorphic reference whose type is only joined to a lookup table, or equated with an argument through it.

Control: the type equals a constant too.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, user_id int NOT NULL);
CREATE TABLE content_types (id int PRIMARY KEY, model text NOT NULL);
CREATE TABLE comments (id int PRIMARY KEY, content_type_id int NOT NULL REFERENCES content_types, object_id int NOT NULL);
INSERT INTO jobs VALUES (7, 7);
INSERT INTO content_types VALUES (1, 'job'), (2, 'invoice');
INSERT INTO comments VALUES (1, 1, 7), (2, 2, 7)"""
SQL = """SELECT c.id, t.model FROM comments c JOIN content_types t ON t.id = c.content_type_id JOIN jobs j ON j.id = c.object_id
         WHERE j.user_id = :auth_user_id"""


def check(cluster, has_trigger):
    cluster.access = "polymorphic: comments.object_id by content_type_id\nlink: jobs.id -> comments.object_id"
    cluster.start_database(SCHEMA)
    sql = SQL + ("" if has_trigger else " AND c.content_type_id = 1")
    queries = {"with_label": sql, "by_argument": f"{sql} AND t.model = :model"}
    queries = {name: sql for name, sql in queries.items() if not try_deployment(cluster, {name: sql}, {}, "--keep-old")}
    if not queries:
        return "(refused)"
    assert not try_deployment(cluster, queries, {}, "--keep-old")
    cluster.start_node()
    device = start_device(cluster, "user7", user_id=7)
    names = [name for name, sql in queries.items()
             if {"id": 2, "model": "invoice"} in fetch_result(device, name, **({"model": "invoice"} if ":model" in sql else {}))["rows"]]
    require_promise(not names, f"the owner of job 7 reads the comment on invoice 7 through {names}")


run_reproducer(check)
