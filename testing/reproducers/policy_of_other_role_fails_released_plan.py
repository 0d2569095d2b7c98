"""A right plan of 5416902 stays served although another role's policy on its table has a scalar subquery.

The new version deploys the same SQL and one more query. The device has the old catalog bundled.
Control: there is no such policy.
"""

import os

from access_support import fetch_result, start_device
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE ROLE support;
CREATE TABLE profiles (login text PRIMARY KEY, is_admin boolean NOT NULL);
CREATE TABLE documents (id int PRIMARY KEY, author text NOT NULL);
CREATE TABLE comments (id int PRIMARY KEY, document_id int NOT NULL REFERENCES documents);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON documents TO authenticated USING (author = current_setting('request.jwt.claim.sub'));
CREATE POLICY admin_rows ON documents TO support USING ((SELECT is_admin FROM profiles WHERE login = current_user));
CREATE POLICY busy_rows ON documents TO support USING ((SELECT count(*) FROM comments) > 9);
GRANT SELECT ON documents, comments TO authenticated;
INSERT INTO documents VALUES (1, 'user1'), (2, 'user2');
INSERT INTO comments VALUES (1, 1), (2, 1);
"""
QUERIES = {"discussed": """-- policies of: authenticated
-- inputs: documents, comments
SELECT id FROM documents WHERE (SELECT count(*) FROM comments WHERE document_id = documents.id) > 1"""}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + ("" if has_trigger else "DROP OWNED BY support"))
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, {}), "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    cluster.deploy_application(QUERIES | {"my_documents": "-- policies of: authenticated\nSELECT id FROM documents"}, {})
    cluster.start_node()
    result = fetch_result(start_device(cluster, "user1", ("--catalog", catalog_path)), "discussed")
    require_promise(result["rows"] == [{"id": 1}], f"the unchanged query is {result['status']}: {result.get('message')}")


run_reproducer(check)
