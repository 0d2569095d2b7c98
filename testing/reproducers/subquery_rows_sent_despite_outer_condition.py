"""A device must not receive the rows of an uncorrelated subquery if the outer WHERE denies its user the result.

Control: the subquery is correlated with the outer row.
"""

import signal

from access_support import fetch_result, read_store_bytes, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE tenants (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE reviews (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants, summary text NOT NULL);
INSERT INTO tenants VALUES (1, 'first');
INSERT INTO reviews VALUES (1, 1, 'MARKER_FOR_ADMINISTRATORS');
"""
QUERY = """SELECT t.id, t.name, ARRAY(SELECT summary FROM reviews WHERE tenant_id = {tenant_sql}) AS summaries
FROM tenants t WHERE t.id = :auth_tenant_id AND :auth_role = 'admin'"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if refusal := try_deployment(cluster, {"admin_overview": QUERY.format(tenant_sql=":auth_tenant_id" if has_trigger else "t.id")}, {}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1, role="member")
    result = fetch_result(device, "admin_overview")
    assert (result["status"], result["rows"]) == ("current", []), result
    device.stop(signal.SIGTERM)
    require_promise(b"MARKER_FOR_ADMINISTRATORS" not in read_store_bytes(device),
                    "the member's result is empty, and the member's store contains the administrators' value")


run_reproducer(check)
