"""SEC-10: no expression of a re-executed query fails on a row that the claims exclude, so that an argument reveals none of its values.

`muster deploy` may refuse each query. PostgreSQL evaluates these forms before the join that restricts them:
  having        a HAVING without an aggregate
  rollup        the columns of a subquery under grouping sets
  with          a subquery that has its own WITH clause
  function      a STRICT set-returning SQL function
  outer_join    an optional side whose claim is on another of its tables
  pushed        an outer condition on a DISTINCT, grouped or windowed subquery
Control: the other owner's item has ordinary values.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_cases

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL, quantity int NOT NULL);
INSERT INTO projects VALUES (1, 1), (2, 2), (3, 1);
INSERT INTO items VALUES (1, 1, 9, 3), (2, 2, {values}), (3, 3, 8, 2);
CREATE FUNCTION list_ratios(n int) RETURNS TABLE (project_id int, x int) LANGUAGE sql STABLE STRICT
    BEGIN ATOMIC SELECT project_id, 1 / (amount - n) FROM items; END;
"""
SECRET = 4711
OWN = "WHERE p.owner_id = :auth_owner_id"
OWN_ITEMS = f"FROM projects p JOIN items i ON i.project_id = p.id {OWN}"
EXPRESSIONS = {"argument": "1 / (amount - :n::int)", "column": "amount / quantity"}


def check_queries(cluster, has_trigger, *statements):
    cluster.access = "link: projects.id -> items.project_id"
    cluster.start_database(SCHEMA.format(values=f"{SECRET}, 0" if has_trigger else "5, 5"))
    queries = {"own_projects": "SELECT id FROM projects WHERE owner_id = :auth_owner_id"}
    for index, statement in enumerate(statements):
        for kind, expression in EXPRESSIONS.items():
            candidate = {f"{kind}_{index}": statement.format(expression)}
            if not try_deployment(cluster, queries | candidate, {}):
                queries |= candidate
    cluster.deploy_application(queries, {})
    cluster.start_node()
    device, failures = start_device(cluster, "user1", owner_id=1), []
    for name, sql in queries.items():
        for arguments in [{"n": n} for n in (SECRET - 1, SECRET, SECRET + 1)] if ":n" in sql else [{}]:
            if fetch_result(device, name, **arguments)["status"] == "error":
                failures.append((name, arguments))
            device.unsubscribe(name)
    require_promise(not failures, f"another owner's item, whose amount is {SECRET}, fails these queries of owner 1: {failures}")


def check_having(cluster, has_trigger):
    check_queries(cluster, has_trigger, f"SELECT i.id, stddev(i.amount) AS deviation {OWN_ITEMS} GROUP BY i.id HAVING {{}} > -5",
                  f"SELECT stddev(id) AS deviation FROM (SELECT i.id {OWN_ITEMS} GROUP BY i.id HAVING {{}} > -5) q")


def check_rollup(cluster, has_trigger):
    check_queries(cluster, has_trigger, "SELECT p.id, sum(v.x) AS total FROM projects p JOIN (SELECT project_id, {} AS x FROM items) v "
                                        f"ON v.project_id = p.id {OWN} GROUP BY ROLLUP (p.id)")


def check_with(cluster, has_trigger):
    check_queries(cluster, has_trigger, "SELECT stddev(v.x) AS deviation FROM projects p "
                                        f"JOIN (WITH c AS (SELECT * FROM items) SELECT project_id, {{}} AS x FROM c) v ON v.project_id = p.id {OWN}")


def check_function(cluster, has_trigger):
    check_queries(cluster, has_trigger, f"SELECT v.x FROM projects p JOIN list_ratios(:n::int) v ON v.project_id = p.id {OWN}")


def check_outer_join(cluster, has_trigger):
    check_queries(cluster, has_trigger, "SELECT stddev(v.x) AS deviation FROM projects p LEFT JOIN (projects q JOIN (SELECT project_id, coalesce({}, 0) AS x "
                                        f"FROM items) v ON v.project_id = q.id AND q.owner_id = :auth_owner_id) ON p.id = q.id {OWN}")


def check_pushed(cluster, has_trigger):
    check_queries(cluster, has_trigger, f"SELECT stddev(x) AS deviation FROM (SELECT DISTINCT {{}} AS x {OWN_ITEMS}) q WHERE x > -5",
                  f"SELECT stddev(amount) AS deviation FROM (SELECT amount, quantity, count(*) {OWN_ITEMS} GROUP BY 1, 2) q WHERE {{}} > -5",
                  f"SELECT stddev(r) AS deviation FROM (SELECT amount, quantity, rank() OVER (PARTITION BY amount, quantity) AS r {OWN_ITEMS}) q WHERE {{}} > -5")


run_cases(check_having, check_rollup, check_with, check_function, check_outer_join, check_pushed)
