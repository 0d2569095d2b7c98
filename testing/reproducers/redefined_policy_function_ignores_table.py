"""A query must fail once a function of its policy is no longer IMMUTABLE, since nodes do not follow the table that it reads.

Control: the function stays IMMUTABLE, and a second redefinition takes the access away.
"""

from access_support import fetch_result, is_true_within, start_device
from harness import require_promise, run_reproducer, wait_until

FUNCTION_SQL = "CREATE OR REPLACE FUNCTION is_released(level int) RETURNS boolean {} LANGUAGE sql AS 'SELECT level <= {}';"
SCHEMA = FUNCTION_SQL.format("IMMUTABLE", 1) + """
CREATE ROLE authenticated;
CREATE TABLE settings AS SELECT 2 AS level_max;
CREATE TABLE documents (id int PRIMARY KEY, reader text NOT NULL, level int NOT NULL);
INSERT INTO documents VALUES (1, 'user1', 1), (2, 'user1', 2);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY released ON documents USING (reader = current_setting('request.jwt.claim.sub') AND is_released(level));
GRANT SELECT ON documents, settings TO authenticated;
"""
QUERY = "SELECT id FROM documents ORDER BY id"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({"my_documents": f"-- policies of: authenticated\n{QUERY}"}, {})
    # The audit of one random view per interval would repair this node's only list by chance.
    cluster.start_node(audit_interval_ms=0)
    device = start_device(cluster, "user1")
    assert fetch_result(device, "my_documents")["rows"] == [{"id": 1}]

    def has_ids_or_error(ids):
        return device.last_results["my_documents"]["status"] == "error" or device.get_ids("my_documents") == ids

    cluster.run_sql(FUNCTION_SQL.format("STABLE", "level_max FROM public.settings") if has_trigger else FUNCTION_SQL.format("IMMUTABLE", 2))
    wait_until(lambda: has_ids_or_error([1, 2]), "the query follows the new function")
    cluster.run_sql("UPDATE settings SET level_max = 1" if has_trigger else FUNCTION_SQL.format("IMMUTABLE", 1))
    assert cluster.run_sql(f"SET ROLE authenticated; SET request.jwt.claim.sub = user1; {QUERY}") == "1"
    require_promise(is_true_within(lambda: has_ids_or_error([1]), 30),
                    f"the list is {device.last_results['my_documents']['status']}, and has a row that the policy hides")


run_reproducer(check)
