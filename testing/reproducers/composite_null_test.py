"""P4: `IS NOT NULL` on a column of a composite type tests the whole value, whereas PostgreSQL tests each attribute.

PostgreSQL excludes an address whose `flat` is NULL. The list is `current` and contains that row.

Control: every attribute of every address has a value.
"""

from database_support import require_settled, try_deploy
from harness import run_reproducer

SCHEMA = """
CREATE TYPE address AS (street text, flat text);
CREATE TABLE sites (id bigint PRIMARY KEY, owner_id int NOT NULL, address address, note text);
CREATE INDEX ON sites (owner_id);
INSERT INTO sites VALUES (1, 1, ROW('Quay Road', '4')), (2, 1, ROW('Mill Lane', {flat})), (3, 1, NULL);
"""
QUERIES = {"addressed_sites": "SELECT id FROM sites WHERE owner_id = :auth_owner_id AND address IS NOT NULL ORDER BY id"}
MUTATIONS = {"set_note": "UPDATE sites SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(flat="NULL" if has_trigger else "'7'"))
    if refusal := try_deploy(cluster, QUERIES, MUTATIONS):
        return refusal
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("addressed_sites")
    require_settled(device)


run_reproducer(check)
