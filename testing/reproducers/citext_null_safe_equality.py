"""IS [NOT] DISTINCT FROM, nullif and jsonb_agg(DISTINCT) never compare citext values with their letter case.

Control: all stored addresses are in lower case.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE EXTENSION citext;
CREATE TABLE contacts (id int PRIMARY KEY, owner_id int NOT NULL, email citext);
CREATE INDEX ON contacts (owner_id);
INSERT INTO contacts VALUES (1, 1, '{email}'), (2, 1, 'ann@example.com'), (3, 1, 'bob@example.com');
"""
OWN_ROWS = "FROM contacts WHERE owner_id = :auth_owner_id"
QUERIES = {
    "same_address": f"SELECT id {OWN_ROWS} AND email IS NOT DISTINCT FROM 'ann@example.com' ORDER BY id",
    "other_address": f"SELECT id {OWN_ROWS} AND email IS DISTINCT FROM 'ann@example.com' ORDER BY id",
    "hidden_address": f"SELECT id, nullif(email, 'ann@example.com') AS email {OWN_ROWS} ORDER BY id",
    "third_address": f"-- inputs: all\nSELECT jsonb_agg(DISTINCT email) ->> 2 AS email {OWN_ROWS}",
}


def check(cluster, has_trigger):
    # The control has the same SQL, so a refusal is allowed in both cases.
    return check_queries(cluster, SCHEMA.format(email="Ann@Example.com" if has_trigger else "ann@example.com"), QUERIES, True)


run_reproducer(check)
