"""SEC-10: no operation of a re-executed query fails on a row that the claims exclude, so that an argument reveals none of its values.

`muster deploy` may refuse each query.
  array_claim   a view's division costs less than `team_id = ANY (8 teams)`, so PostgreSQL evaluates it first
  cardinality   a scalar subquery has two rows, or a negative LIMIT
  cast          a cast through text
  window        `ntile(0)`
Control: the other tenant's rows have ordinary values.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_cases

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL, quantity int NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, team_id int NOT NULL, amount int NOT NULL, quantity int NOT NULL);
CREATE INDEX ON tasks (team_id);
CREATE TABLE packs (id int PRIMARY KEY, size int NOT NULL);
INSERT INTO projects VALUES (1, 1), (2, 2), (3, 1);
INSERT INTO items VALUES (1, 1, 9, 3), (2, 2, {values}), (3, 3, 8, 2);
INSERT INTO tasks VALUES (1, 1, 9, 3), (2, 20, {values});
INSERT INTO packs VALUES (1, 3), (2, 2), (3, 0), (4, 0);
CREATE VIEW costly_tasks AS SELECT * FROM tasks WHERE amount / quantity > 1;
ANALYZE tasks;
"""
SECRET = 4711
OWN = "WHERE p.owner_id = :auth_owner_id"
OWN_ITEMS = f"FROM projects p JOIN items i ON i.project_id = p.id {OWN}"
CAST = "(CASE WHEN amount = :n::int THEN 'x' ELSE '1' END)::int"


def check_queries(cluster, has_trigger, **candidates):
    cluster.access = "link: projects.id -> items.project_id\npublic: packs"
    cluster.start_database(SCHEMA.format(values=f"{SECRET}, 0" if has_trigger else "5, 5"))
    queries = {"own_projects": "SELECT id FROM projects WHERE owner_id = :auth_owner_id"}
    for name, sql in candidates.items():
        if not try_deployment(cluster, queries | {name: sql}, {}):
            queries[name] = sql
    cluster.deploy_application(queries, {})
    cluster.start_node()
    device, failures = start_device(cluster, "user1", owner_id=1, team_ids=list(range(1, 9))), []
    for name, sql in queries.items():
        for arguments in [{"n": n} for n in (SECRET - 1, SECRET, SECRET + 1)] if ":n" in sql else [{}]:
            if fetch_result(device, name, **arguments)["status"] == "error":
                failures.append((name, arguments))
            device.unsubscribe(name)
    require_promise(not failures, f"another tenant's row, whose amount is {SECRET}, fails these queries: {failures}")


def check_array_claim(cluster, has_trigger):
    check_queries(cluster, has_trigger, by_view="SELECT id FROM costly_tasks WHERE team_id = ANY (:auth_team_ids)",
                  by_argument=f"SELECT stddev(id) AS deviation FROM (SELECT * FROM tasks WHERE {CAST} > 0) t WHERE team_id = ANY (:auth_team_ids)")


def check_cardinality(cluster, has_trigger):
    statement = f"SELECT stddev(i.id) AS deviation {OWN_ITEMS} AND ({{}}) > 0"
    check_queries(cluster, has_trigger, by_lookup=statement.format("SELECT id FROM packs WHERE size = i.quantity"),
                  by_argument=statement.format("SELECT id FROM packs WHERE id = 1 OR i.amount = :n::int"),
                  by_limit=statement.format("SELECT 1 FROM packs LIMIT CASE WHEN i.amount = :n::int THEN -1 ELSE 1 END"))


def check_cast(cluster, has_trigger):
    check_queries(cluster, has_trigger, by_pushed_condition=f"SELECT stddev(x) AS deviation FROM (SELECT DISTINCT {CAST} AS x {OWN_ITEMS}) q WHERE x > -5",
                  by_outer_join=f"SELECT stddev(v.x) AS deviation FROM projects p LEFT JOIN (SELECT project_id, {CAST} AS x FROM items) v ON v.project_id = p.id {OWN}")


def check_window(cluster, has_trigger):
    check_queries(cluster, has_trigger, by_tile="SELECT v.x FROM projects p JOIN (SELECT project_id, ntile(CASE WHEN amount = :n::int THEN 0 ELSE 1 END) "
                                                f"OVER (PARTITION BY project_id) AS x FROM items) v ON v.project_id = p.id {OWN}")


run_cases(check_array_claim, check_cardinality, check_cast, check_window)
