"""A device must not receive the operand of a `coalesce` that the result does not show, without `-- inputs:`.

Control: a join takes the place of the subquery.
"""

import signal

from access_support import fetch_result, read_store_bytes, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE members (id int PRIMARY KEY, tenant_id int NOT NULL, legal_name text NOT NULL);
CREATE TABLE pseudonyms (member_id int PRIMARY KEY REFERENCES members, name text NOT NULL);
INSERT INTO members VALUES (1, 1, 'HIDDEN_LEGAL_NAME');
INSERT INTO pseudonyms VALUES (1, 'anonymous');
"""
SUBQUERY_SQL = """SELECT m.id, coalesce((SELECT p.name FROM pseudonyms p WHERE p.member_id = m.id), m.legal_name) AS name
FROM members m WHERE m.tenant_id = :auth_tenant_id"""
JOIN_SQL = """SELECT m.id, coalesce(p.name, m.legal_name) AS name
FROM members m LEFT JOIN pseudonyms p ON p.member_id = m.id WHERE m.tenant_id = :auth_tenant_id"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if refusal := try_deployment(cluster, {"member_names": SUBQUERY_SQL if has_trigger else JOIN_SQL}, {}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1)
    result = fetch_result(device, "member_names")
    assert result["rows"] == [{"id": 1, "name": "anonymous"}], result
    device.stop(signal.SIGTERM)
    require_promise(b"HIDDEN_LEGAL_NAME" not in read_store_bytes(device),
                    "the result shows the pseudonym, and the store contains members.legal_name")


run_reproducer(check)
