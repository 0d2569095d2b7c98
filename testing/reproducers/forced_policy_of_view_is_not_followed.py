"""RLS-1 and P4: a table's forced policy also applies through its owner's view, and the query follows the table that this policy reads.

Control: the view has security_invoker.
"""

from access_finds_support import AUTH_SCHEMA, query_as_role
from access_support import fetch_result, start_device, try_deployment
from harness import poll_until, require_promise, run_reproducer

SCHEMA = """
CREATE ROLE application;
GRANT ALL ON SCHEMA public, auth TO application;
SET ROLE application;
CREATE TABLE documents (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL);
CREATE TABLE releases (document_id int PRIMARY KEY REFERENCES documents);
INSERT INTO documents VALUES (1, 1, 'brochure'), (2, 1, 'withdrawn');
INSERT INTO releases VALUES (1), (2);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY released ON documents USING (owner_id = (auth.jwt() ->> 'owner_id')::int AND EXISTS (SELECT FROM releases WHERE document_id = id));
CREATE VIEW document_list WITH (security_invoker = {is_invoker}) AS SELECT * FROM documents;
GRANT SELECT ON documents, releases, document_list TO authenticated;
"""
QUERY = "SELECT id, title FROM document_list WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.access = "policies of: authenticated"
    cluster.start_database(AUTH_SCHEMA + SCHEMA.format(is_invoker=not has_trigger))
    if refusal := try_deployment(cluster, {"documents": QUERY}, {}):
        assert has_trigger, refusal
        return "(refused)"
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    if fetch_result(device, "documents")["status"] == "error":
        assert has_trigger, device.last_results
        return "(error)"
    cluster.run_sql("DELETE FROM releases WHERE document_id = 2")
    expected_rows = query_as_role(cluster, QUERY.replace(":auth_owner_id", "1"), '{"owner_id": 1}')
    is_equal = poll_until(lambda: device.get_rows("documents") == expected_rows, 30)
    result = device.last_results["documents"]
    require_promise(is_equal, f"after 30 s the device shows {result['rows']} as {result['status']}; PostgreSQL returns {expected_rows}")


run_reproducer(check)
