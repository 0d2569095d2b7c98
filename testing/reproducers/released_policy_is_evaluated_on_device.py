"""A query that 5416902 deployed sends no row that a policy with a scalar subquery hides.

Control: the policy has EXISTS, and the scalar subquery is the query's own.
"""

import os
import signal

from access_support import fetch_result, read_store_bytes, start_device
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE profiles (login text PRIMARY KEY, is_admin boolean NOT NULL);
CREATE TABLE documents (id int PRIMARY KEY, tenant_id int NOT NULL, author text NOT NULL, title text NOT NULL);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_tenant ON documents AS RESTRICTIVE USING (tenant_id = (SELECT current_setting('request.jwt.claim.tenant_id')::int));
CREATE POLICY own_rows ON documents USING (author = current_setting('request.jwt.claim.sub'));
CREATE POLICY admin_rows ON documents USING ({subquery} login = current_setting('request.jwt.claim.sub')));
GRANT SELECT ON profiles, documents TO authenticated;
INSERT INTO profiles VALUES ('user1', false);
INSERT INTO documents VALUES (1, 1, 'user1', 'own'), (2, 1, 'user2', 'TITLE_OF_ANOTHER_USER');
"""
QUERY = "-- policies of: authenticated\n-- inputs: documents, profiles\nSELECT id, title FROM documents"


def check(cluster, has_trigger):
    subquery = "(SELECT is_admin FROM profiles WHERE" if has_trigger else "EXISTS (SELECT 1 FROM profiles WHERE is_admin AND"
    cluster.start_database(SCHEMA.format(subquery=subquery))
    sql = QUERY if has_trigger else f"{QUERY} WHERE id >= (SELECT min(id) FROM documents)"
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application({"my_documents": sql}, {}), "--database-url", cluster.database.url)
    cluster.start_node()
    device = start_device(cluster, "user1", ("--catalog", cluster.export_catalog()), tenant_id=1)
    result = fetch_result(device, "my_documents")
    device.stop(signal.SIGTERM)
    require_promise(b"TITLE_OF_ANOTHER_USER" not in read_store_bytes(device), "the store has a row that the policy hides")
    assert "a policy with a scalar subquery" in result["message"] if has_trigger else result["rows"] == [{"id": 1, "title": "own"}], result


run_reproducer(check)
