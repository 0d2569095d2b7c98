"""`jsonb_agg(DISTINCT jsonb_build_object(...))` is sorted, as PostgreSQL's result is.

Control: the rows are already in that order.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, priority int NOT NULL); INSERT INTO jobs VALUES (1, 1, {}), (2, 1, 2)"
QUERY = """-- keys: jobs
SELECT jsonb_agg(DISTINCT jsonb_build_object('priority', priority)) AS items FROM jobs WHERE owner_id = :auth_owner_id"""


def check(cluster, has_trigger):
    return check_queries(cluster, SCHEMA.format(3 if has_trigger else 1), {"priorities": QUERY}, has_trigger=False, is_error_allowed=False)


run_reproducer(check)
