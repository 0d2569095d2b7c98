"""The first deployment after an upgrade suspends the definitions of 0.4.0 that leak, on the nodes of both releases, and no others.

A query relies on a role in a lookup table's policy, and a mutation takes an element for a polymorphic type.
Control: both have the conditions that today's check requires.
"""

import os
from unittest.mock import patch

from access_finds_support import AUTH_SCHEMA
from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE countries (code text PRIMARY KEY, name text NOT NULL);
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, country_code text NOT NULL REFERENCES countries);
CREATE TABLE comments (id int PRIMARY KEY, subject_type text NOT NULL, subject_id int NOT NULL);
INSERT INTO countries VALUES ('ie', 'Ireland');
INSERT INTO orders VALUES (1, 1, 'ie'), (2, 2, 'ie');
ALTER TABLE countries ENABLE ROW LEVEL SECURITY;
CREATE POLICY signed_in ON countries USING (auth.role() = 'authenticated');
GRANT SELECT ON countries, orders TO authenticated;
"""
ORDERS = "-- policies of: authenticated\nSELECT o.id, c.name FROM orders o JOIN countries c ON c.code = o.country_code"
OWN_ORDERS = ORDERS + " WHERE o.owner_id = :auth_owner_id"
ALL_ORDERS = "-- unrestricted: orders\nSELECT id FROM orders WHERE owner_id <> :auth_owner_id"
CLEAR = """-- rows: any
DELETE FROM comments USING orders, unnest(:types::text[]) AS item (type)
WHERE subject_type = {} AND subject_id = orders.id AND owner_id = :auth_owner_id"""


def check(cluster, has_trigger):
    release = os.environ["MUSTER_RELEASE_0_4"]
    cluster.access = "link: orders.id -> comments.subject_id\npolymorphic: comments.subject_id by subject_type"
    cluster.start_database(AUTH_SCHEMA + SCHEMA)
    queries = {"orders": ORDERS if has_trigger else OWN_ORDERS, "other_orders": ALL_ORDERS}
    application = cluster.write_application(queries, {"clear": CLEAR.format("item.type" if has_trigger else "'Order'")})
    run_command(release, "deploy", application, "--database-url", cluster.database.url)
    options = ["--catalog", cluster.export_catalog()]
    with patch.dict(os.environ, {"PATH": f"{os.path.dirname(release)}:{os.environ['PATH']}"}):
        old_node = cluster.start_node()

    new_application = {"orders": OWN_ORDERS}, {"clear": CLEAR.format("'Order'")}
    if has_trigger:
        refusal = try_deployment(cluster, *new_application, "--keep-old") or ""
        require_promise("clear: its old version cannot be kept" in refusal and "to correct it" in refusal, f"the mutation is kept: {refusal}")
    for _ in range(2):
        assert not try_deployment(cluster, *new_application, "--keep-old", "--retire-old=clear")
    old_node.stop()
    with patch.dict(os.environ, {"PATH": f"{os.path.dirname(release)}:{os.environ['PATH']}"}):
        old_node.start()
    for node in (old_node, cluster.start_node()):
        cluster.nodes = [node]
        device = start_device(cluster, "user1", options, owner_id=1, role="authenticated")
        result = fetch_result(device, "orders")
        expected_rows = [] if has_trigger else [{"id": 1, "name": "Ireland"}]
        require_promise(result["rows"] == expected_rows and (not has_trigger or "suspended" in result["message"]), f"the old query gives {result}")
        result = fetch_result(device, "other_orders")
        require_promise(result["rows"] == [{"id": 2}], f"an annotated query gives {result}")
        device.stop()


run_reproducer(check)
