"""A query that 5416902 deployed must not send the values of its uncorrelated subquery to a user whom its outer WHERE denies.

Control: the subquery is correlated with the outer row.
"""

import os
import signal

from access_support import fetch_result, read_store_bytes, start_device
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE tenants (id int PRIMARY KEY);
CREATE TABLE reviews (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants, summary text NOT NULL);
INSERT INTO tenants VALUES (1);
INSERT INTO reviews VALUES (1, 1, 'MARKER_FOR_ADMINISTRATORS');
"""
QUERY = """SELECT t.id, ARRAY(SELECT summary FROM reviews WHERE tenant_id = {tenant_sql}) AS summaries
FROM tenants t WHERE t.id = :auth_tenant_id AND :auth_role = 'admin'"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    directory = cluster.write_application({"overview": QUERY.format(tenant_sql=":auth_tenant_id" if has_trigger else "t.id")}, {})
    run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url)
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1, role="member")
    fetch_result(device, "overview")
    device.stop(signal.SIGTERM)
    require_promise(b"MARKER_FOR_ADMINISTRATORS" not in read_store_bytes(device), "the member's store contains the administrators' value")


run_reproducer(check)
