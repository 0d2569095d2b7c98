"""SEC-10: a sum or product in a view's own condition overflows on another owner's row, and fails a query that joins the view under `policies of:`.

Control: that row has a small value.
"""

from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL);
INSERT INTO projects VALUES (1, 1), (2, 2);
INSERT INTO items VALUES (1, 1, 9), (2, 2, {amount});
CREATE VIEW large_items AS SELECT * FROM items WHERE amount * 2 > 10;
CREATE ROLE member;
GRANT SELECT ON projects, large_items TO member;
"""
QUERIES = {"items": "SELECT i.id FROM projects p JOIN large_items i ON i.project_id = p.id WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.access = "link: projects.id -> items.project_id\npolicies of: member"
    cluster.start(SCHEMA.format(amount=2 ** 31 - 1 if has_trigger else 9), QUERIES, {})
    result = fetch_result(start_device(cluster, "user1", owner_id=1), "items")
    require_promise(result["rows"] == [{"id": 1}], f"the query of owner 1 is {result['status']}: {result.get('message')}")


run_reproducer(check)
