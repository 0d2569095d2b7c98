"""A role within one tenant must not grant a subquery's rows if the outer query has `claim OR role`.

Control: the subquery also compares the tenant.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE sites (id int PRIMARY KEY, tenant_id int NOT NULL, city text NOT NULL);
CREATE TABLE contacts (id int PRIMARY KEY, tenant_id int NOT NULL, city text NOT NULL, name text NOT NULL);
INSERT INTO sites VALUES (1, 1, 'Bray');
INSERT INTO contacts VALUES (1, 1, 'Bray', 'own'), (2, 2, 'Bray', 'other tenant');
"""
QUERY = """SELECT s.id, ARRAY(SELECT c.name FROM contacts c WHERE :auth_role = 'admin'{condition} ORDER BY c.name) AS names
FROM sites s WHERE s.tenant_id = :auth_tenant_id OR :auth_role = 'support'"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    query = "-- inputs: contacts\n" + QUERY.format(condition="" if has_trigger else " AND c.tenant_id = :auth_tenant_id")
    if refusal := try_deployment(cluster, {"site_contacts": query}, {}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", tenant_id=1, role="admin"), "site_contacts")["rows"]
    require_promise(rows == [{"id": 1, "names": ["own"]}], f"the result has another tenant's row: {rows}")


run_reproducer(check)
