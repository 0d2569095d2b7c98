"""Regression test: a policy that tests a scalar subquery with IS NOT TRUE or IS DISTINCT FROM must also hold if that subquery has no row.

Control: the subquery has a row.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE suspensions (login text PRIMARY KEY, is_active boolean NOT NULL);
CREATE TABLE documents (id int PRIMARY KEY, author text NOT NULL);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON documents USING (author = current_setting('request.jwt.claim.sub'));
CREATE POLICY not_suspended ON documents AS RESTRICTIVE
    USING ((SELECT is_active FROM suspensions WHERE login = current_setting('request.jwt.claim.sub')) IS NOT TRUE);
GRANT SELECT ON suspensions, documents TO authenticated;
INSERT INTO documents VALUES (1, 'user1'), (2, 'user2');
"""
QUERY = "-- policies of: authenticated\n-- inputs: documents, suspensions\nSELECT id FROM documents"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + ("" if has_trigger else "INSERT INTO suspensions VALUES ('user1', false)"))
    assert cluster.run_sql("SET ROLE authenticated; SET request.jwt.claim.sub = user1; SELECT id FROM documents") == "1"
    if try_deployment(cluster, {"my_documents": QUERY}, {}):
        return "(refused at deployment)"
    cluster.start_node()
    result = fetch_result(start_device(cluster, "user1"), "my_documents")
    require_promise(result["rows"] == [{"id": 1}], f"PostgreSQL has a row, and the list is {result['status']} with {result['rows']}")


run_reproducer(check)
