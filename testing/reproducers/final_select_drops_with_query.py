"""MU1: a WITH query that calls a function, and that only the final SELECT reads, runs or is refused.

Control: the call and the update are two statements.
"""

from harness import run_reproducer
from writes_finds_support import check_same_effect

SCHEMA = """
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL);
CREATE TABLE charges (job_id bigint PRIMARY KEY, owner_id int NOT NULL);
CREATE FUNCTION record_charge(owner int, job bigint) RETURNS bigint LANGUAGE sql AS 'INSERT INTO charges VALUES (job, owner) RETURNING job_id';
INSERT INTO jobs VALUES (1, 1, 'open');
"""
QUERIES = {"all_jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
CALL_SQL = "SELECT record_charge(:auth_owner_id, :id)"
UPDATE_SQL = "UPDATE jobs SET status = 'closed' WHERE id = :id AND owner_id = :auth_owner_id"
WITH_SQL = f"WITH charged AS ({CALL_SQL}), closed AS ({UPDATE_SQL} RETURNING id) SELECT * FROM charged, closed"


def check(cluster, has_trigger):
    return check_same_effect(cluster, SCHEMA, QUERIES, WITH_SQL if has_trigger else f"{CALL_SQL};\n{UPDATE_SQL}", {"id": 1},
                             "SELECT status || ' job, ' || (SELECT count(*) FROM charges) || ' charges' FROM jobs")


run_reproducer(check)
