"""A list follows a collation that only its query names, after that collation is dropped and created with another locale.

Control: the collation stays.
"""

from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE COLLATION names (provider = icu, locale = 'de');
CREATE TABLE sites (id int PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL);
INSERT INTO sites VALUES (1, 1, 'z'), (2, 1, 'ä');
"""
QUERIES = {"sites": "SELECT id, name FROM sites WHERE owner_id = :auth_owner_id ORDER BY name COLLATE names, id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device("sites")
    if has_trigger:
        cluster.run_sql("BEGIN; DROP COLLATION names; CREATE COLLATION names (provider = icu, locale = 'sv'); COMMIT")
    require_settled(device)


run_reproducer(check)
