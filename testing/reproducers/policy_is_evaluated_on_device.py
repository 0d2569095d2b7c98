"""A device does not receive the rows that a policy with a scalar subquery hides.

Control: the policy has IN in place of the equality.
"""

import signal

from access_support import fetch_result, read_store_bytes, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE profiles (login text PRIMARY KEY, team_id int NOT NULL);
CREATE TABLE documents (id int PRIMARY KEY, team_id int NOT NULL, title text NOT NULL);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY team_rows ON documents
USING (team_id {operator} (SELECT team_id FROM profiles WHERE login = current_setting('request.jwt.claim.sub'){limit}));
GRANT SELECT ON profiles, documents TO authenticated;
INSERT INTO profiles VALUES ('user1', 1);
INSERT INTO documents VALUES (1, 1, 'own'), (2, 2, 'TITLE_OF_ANOTHER_TEAM');
"""
QUERY = "-- policies of: authenticated\n-- inputs: documents, profiles\nSELECT id, title FROM documents"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(operator="=" if has_trigger else "IN", limit=" LIMIT 1" if has_trigger else ""))
    if refusal := try_deployment(cluster, {"my_documents": QUERY}, {}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    device = start_device(cluster, "user1")
    assert fetch_result(device, "my_documents")["rows"] == [{"id": 1, "title": "own"}]
    device.stop(signal.SIGTERM)
    require_promise(b"TITLE_OF_ANOTHER_TEAM" not in read_store_bytes(device), "the store has a row that the policy hides")


run_reproducer(check)
