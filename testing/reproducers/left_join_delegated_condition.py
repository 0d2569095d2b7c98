"""A LEFT JOIN with a delegated ON condition on both tables keeps the rows that WHERE keeps only without a partner.

The query lists the jobs that have no report from their due day.

Control: the same query with NOT EXISTS.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, due_at timestamptz NOT NULL);
CREATE TABLE reports (job_id int PRIMARY KEY REFERENCES jobs, filed_at timestamptz NOT NULL);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs SELECT n, 1, '2030-01-01 12:00Z' FROM generate_series(1, 3) n;
INSERT INTO reports VALUES (1, '2030-01-01 12:30Z'), (2, '2030-01-05 12:00Z'), (3, '2030-01-09 12:00Z');
"""
CONDITION = "r.job_id = j.id AND r.filed_at::date = j.due_at::date"
JOIN_SQL = f"SELECT j.id FROM jobs j LEFT JOIN reports r ON {CONDITION} WHERE j.owner_id = :auth_owner_id AND r.job_id IS NULL ORDER BY j.id"
EXISTS_SQL = f"SELECT j.id FROM jobs j WHERE j.owner_id = :auth_owner_id AND NOT EXISTS (SELECT FROM reports r WHERE {CONDITION}) ORDER BY j.id"


def check(cluster, has_trigger):
    return check_queries(cluster, SCHEMA, {"late_jobs": JOIN_SQL if has_trigger else EXISTS_SQL}, has_trigger)


run_reproducer(check)
