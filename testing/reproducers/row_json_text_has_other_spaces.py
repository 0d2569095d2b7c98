"""The text of a whole row's `json`, as in `row_to_json(t)::text`, is PostgreSQL's.

Control: the row is converted to `jsonb`.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL); INSERT INTO jobs VALUES (1, 1);"


def check(cluster, has_trigger):
    value = "row_to_json(s)::text" if has_trigger else "to_jsonb(s)::text"
    queries = {"job_texts": f"SELECT {value} AS document FROM (SELECT id, owner_id FROM jobs WHERE owner_id = :auth_owner_id) AS s"}
    return check_queries(cluster, SCHEMA, queries, has_trigger=False, is_error_allowed=False)


run_reproducer(check)
