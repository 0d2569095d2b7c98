"""SEC-10: a column that PostgreSQL computes before a join fails on no row that the claims exclude.

It does so in a view with `security_barrier`, and on the nullable side of an outer join. `muster deploy` may refuse each query.
Control: the other owner's item has ordinary values.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL, quantity int NOT NULL);
INSERT INTO projects VALUES (1, 1), (2, 2);
INSERT INTO items VALUES (1, 1, 0, 1), (2, 2, {values});
CREATE VIEW project_list AS SELECT * FROM projects;
CREATE VIEW prices WITH (security_barrier) AS SELECT project_id, amount / quantity AS value FROM items;
"""
JOINS = {
    "barrier": "JOIN prices",
    "outer_join": "LEFT JOIN (SELECT project_id, coalesce(amount / quantity, 0) AS value FROM items)",
}
SQL = "SELECT p.id, i.value FROM project_list p {} AS i ON i.project_id = p.id WHERE p.owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    cluster.access = "link: projects.id -> items.project_id"
    cluster.start_database(SCHEMA.format(values="731, 0" if has_trigger else "1, 1"))
    queries = {"own_projects": "SELECT id FROM projects WHERE owner_id = :auth_owner_id"}
    for name, join in JOINS.items():
        if not try_deployment(cluster, queries | {name: SQL.format(join)}, {}):
            queries[name] = SQL.format(join)
    cluster.deploy_application(queries, {})
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    results = [fetch_result(device, name) for name in queries]
    messages = [result["message"] for result in results if result["status"] == "error"]
    require_promise(not messages, f"another owner's row fails the queries of owner 1: {messages}")


run_reproducer(check)
