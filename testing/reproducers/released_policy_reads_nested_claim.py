"""In a query that 5416902 deployed, a policy's `->> 'a.b'` reads the member `b` of the claim `a`.

Control: the token has the claim of that name.
"""

import os

from access_support import fetch_result, start_device
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE documents (id int PRIMARY KEY, team text NOT NULL);
INSERT INTO documents VALUES (1, 'red');
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY team_rows ON documents USING (team = current_setting('request.jwt.claims')::jsonb ->> 'app.team');
GRANT SELECT ON documents TO authenticated;
"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    directory = cluster.write_application({"my_documents": "-- policies of: authenticated\nSELECT id FROM documents"}, {})
    run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url)
    cluster.start_node()
    device = start_device(cluster, "user1", **({"app": {"team": "red"}} if has_trigger else {"app.team": "red"}))
    if has_trigger and 'has no claim' in str(device.try_request("subscribe", query="my_documents", args={})):
        return
    rows = fetch_result(device, "my_documents")["rows"]
    require_promise(rows == ([] if has_trigger else [{"id": 1}]), f"the list is {rows}")


run_reproducer(check)
