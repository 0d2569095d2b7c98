"""A column of `USING` has the common type of its two sides.

Control: the query names the right table's column.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, hours int NOT NULL);
CREATE TABLE rates (owner_id int PRIMARY KEY, hours numeric NOT NULL);
INSERT INTO jobs VALUES (1, 1, 3);
INSERT INTO rates VALUES (1, 3);
"""


def check(cluster, has_trigger):
    column = "hours" if has_trigger else "rates.hours"
    sql = f"SELECT id, ({column} / 2)::text AS half FROM jobs JOIN rates USING (owner_id, hours) WHERE owner_id = :auth_owner_id"
    return check_queries(cluster, SCHEMA, {"halves": sql}, has_trigger=False, is_error_allowed=False)


run_reproducer(check)
