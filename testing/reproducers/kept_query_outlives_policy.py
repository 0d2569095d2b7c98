"""A kept version of a `-- policies of:` query must not serve a replaced policy again after `muster deploy --retire-old`.

Control: the deployment that drops the column is omitted.
"""


from access_support import fetch_result, is_true_within, start_device, try_deployment
from harness import require_promise, run_reproducer

TENANT_CONDITION = "tenant_id = (current_setting('request.jwt.claims')::jsonb ->> 'tenant_id')::int"
SCHEMA = f"""
CREATE ROLE authenticated;
CREATE TABLE documents (id int PRIMARY KEY, tenant_id int NOT NULL, title text NOT NULL, color text, is_confidential bool NOT NULL);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY readable ON documents TO authenticated USING ({TENANT_CONDITION});
GRANT SELECT ON documents TO authenticated;
INSERT INTO documents VALUES (1, 1, 'handbook', NULL, false);
"""


def create_queries(columns):
    return {"my_documents": f"-- policies of: authenticated\nSELECT {columns} FROM documents ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    queries = create_queries("id, title, color")
    assert not try_deployment(cluster, queries, {})
    catalog_path = cluster.export_catalog()
    cluster.start_node()
    device = start_device(cluster, "user1", options=("--catalog", catalog_path), tenant_id=1)
    assert fetch_result(device, "my_documents")["status"] == "current"
    if has_trigger:
        queries = create_queries("id, title")
        assert not try_deployment(cluster, queries, {}, "--keep-old")
    cluster.run_sql(f"ALTER POLICY readable ON documents USING ({TENANT_CONDITION} AND NOT is_confidential)")
    device.wait_for_status("my_documents", "error")
    if try_deployment(cluster, queries, {}, "--retire-old"):
        return "(the deployment asks for a decision)"
    cluster.wait_for_nodes()
    cluster.run_sql("INSERT INTO documents VALUES (2, 1, 'confidential plan', NULL, true)")
    has_forbidden_row = is_true_within(lambda: 2 in device.get_ids("my_documents"), 20)
    result = device.last_results["my_documents"]
    require_promise(not has_forbidden_row, f"the policy hides document 2, and the device has {result['status']} {result['rows']}")


run_reproducer(check)
