"""Regression test: a cast to a domain that no column has keeps the old base type after that domain is dropped and created again.

Control: the domain stays.
"""

from database_support import require_no_wrong_current_result
from harness import run_reproducer

SCHEMA = """
CREATE DOMAIN amount AS numeric(8, 1);
CREATE TABLE prices (id int PRIMARY KEY, owner_id int NOT NULL, net numeric NOT NULL);
INSERT INTO prices VALUES (1, 1, 1.26);
"""
QUERIES = {"prices": "SELECT id, net::amount::text AS net FROM prices WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {})
    device = cluster.open_device("prices")
    if has_trigger:
        cluster.run_sql("BEGIN; DROP DOMAIN amount; CREATE DOMAIN amount AS numeric(8, 2); COMMIT")
    require_no_wrong_current_result(device)


run_reproducer(check)
