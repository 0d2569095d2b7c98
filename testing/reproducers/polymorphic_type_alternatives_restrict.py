"""Regression test: `muster check` accepts a polymorphic reference whose type is an argument beside a claim, or one of two constants in an OR.

Control: the type is one constant.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, user_id int NOT NULL);
CREATE TABLE comments (id int PRIMARY KEY, subject_type text NOT NULL, subject_id int NOT NULL);
INSERT INTO jobs VALUES (7, 7);
INSERT INTO comments VALUES (1, 'Job', 7), (2, 'Team', 7), (3, 'User', 7)"""
CLAIM_SQL = "SELECT id FROM comments WHERE subject_id = :auth_user_id AND subject_type = {} ORDER BY id"
JOIN_SQL = "SELECT c.id FROM comments c JOIN jobs j ON j.id = c.subject_id WHERE j.user_id = :auth_user_id AND ({}) ORDER BY c.id"


def check(cluster, has_trigger):
    cluster.access = "polymorphic: comments.subject_id by subject_type\nlink: jobs.id -> comments.subject_id"
    cluster.start_database(SCHEMA)
    queries = {"by_argument": CLAIM_SQL.format(":kind" if has_trigger else "'User'"),
               "by_alternatives": JOIN_SQL.format("subject_type = 'Job'" + has_trigger * " OR subject_type = 'Team'")}
    queries = {name: sql for name, sql in queries.items() if not try_deployment(cluster, {name: sql}, {}, "--keep-old")}
    if not queries:
        return "(refused)"
    assert not try_deployment(cluster, queries, {}, "--keep-old")
    cluster.start_node()
    device = start_device(cluster, "user7", user_id=7)
    names = [name for name, sql in queries.items()
             if {"id": 2} in fetch_result(device, name, **({"kind": "Team"} if ":kind" in sql else {}))["rows"]]
    require_promise(not names, f"user 7 reads the comment on team 7 through {names}")


run_reproducer(check)
