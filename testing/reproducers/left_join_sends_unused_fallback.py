"""A device must not receive the fallback of a `coalesce` or CASE for a row that a one-to-many LEFT JOIN matches.

Control: `member_id` is unique, so the join is one-to-one.
"""

import signal

from access_support import fetch_result, read_store_bytes, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE members (id int PRIMARY KEY, tenant_id int NOT NULL, legal_name text NOT NULL);
CREATE TABLE pseudonyms (id int PRIMARY KEY, member_id int NOT NULL {constraint} REFERENCES members, name text NOT NULL);
INSERT INTO members VALUES (1, 1, 'HIDDEN_LEGAL_NAME');
INSERT INTO pseudonyms VALUES (1, 1, 'anonymous');
"""
QUERY = """SELECT m.id, coalesce(p.name, m.legal_name) AS name
FROM members m LEFT JOIN pseudonyms p ON p.member_id = m.id WHERE m.tenant_id = :auth_tenant_id"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(constraint="" if has_trigger else "UNIQUE"))
    if refusal := try_deployment(cluster, {"member_names": QUERY}, {}):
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
