"""SEC-10: an expression of a view that sorts, ranks, groups or unites its rows fails on no row that the claims exclude.

Only a join restricts each view. Another owner's item has values on which its quotient, cast or product fails. `muster deploy` may refuse the query, unless it can only overflow.
Control: that item has ordinary values.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL, quantity int NOT NULL, code text NOT NULL);
INSERT INTO projects VALUES (1, 1), (2, 2);
INSERT INTO items VALUES (1, 1, 9, 3, '1'), (2, 2, {values});
CREATE VIEW by_quotient AS SELECT project_id, rank() OVER (PARTITION BY project_id ORDER BY amount / quantity) AS value FROM items;
CREATE VIEW by_product AS SELECT project_id, rank() OVER (PARTITION BY project_id ORDER BY amount * 2) AS value FROM items;
CREATE VIEW by_cast AS SELECT DISTINCT ON (project_id) project_id, id AS value FROM items ORDER BY project_id, code::int;
CREATE VIEW by_group AS SELECT project_id, count(*) AS value FROM items GROUP BY project_id, amount / quantity;
CREATE VIEW sorted_by_quotient AS SELECT project_id, id AS value FROM items ORDER BY amount / quantity;
CREATE VIEW sorted_quotients AS SELECT project_id, amount / quantity AS value FROM items ORDER BY id;
CREATE VIEW with_having AS SELECT project_id, count(*) AS value FROM items GROUP BY project_id HAVING sum(amount / quantity) > 0;
CREATE VIEW with_union AS SELECT project_id, amount / quantity AS value FROM items UNION SELECT project_id, 0 FROM items;
CREATE VIEW materialized AS WITH quotients AS MATERIALIZED (SELECT project_id, amount / quantity AS value FROM items) SELECT * FROM quotients;
CREATE VIEW with_series AS SELECT project_id, generate_series(1, 2) + amount / quantity AS value FROM items;
CREATE VIEW guarded AS SELECT project_id, amount / nullif(quantity, 0) AS value FROM items ORDER BY amount / nullif(quantity, 0);
"""
VIEWS = ["by_quotient", "by_product", "by_cast", "by_group", "sorted_by_quotient", "sorted_quotients", "with_having", "with_union",
         "materialized", "with_series", "guarded"]
SQL = "SELECT p.id, v.value FROM projects p JOIN {} v ON v.project_id = p.id WHERE p.owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    cluster.access = "link: projects.id -> items.project_id"
    cluster.start_database(SCHEMA.format(values="2147483647, 0, 'x'" if has_trigger else "9, 3, '2'"))
    queries = {"own_projects": "SELECT id FROM projects WHERE owner_id = :auth_owner_id"}
    for view in VIEWS:
        if not try_deployment(cluster, queries | {view: SQL.format(view)}, {}):
            queries[view] = SQL.format(view)
    require_promise({"by_product", "guarded"} <= set(queries), f"a view that can only overflow is refused; accepted: {list(queries)}")
    cluster.deploy_application(queries, {})
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    messages = [result["message"] for result in (fetch_result(device, name) for name in queries) if result["status"] == "error"]
    require_promise(not messages, f"another owner's row fails the queries of owner 1: {messages}")
    return f"accepted: {list(queries)}"


run_reproducer(check)
