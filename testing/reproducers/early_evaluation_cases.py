"""SEC-10: a re-executed query that PostgreSQL evaluates on another owner's rows has its own rows' result, or is refused.

The queries combine each way to restrict a table with each position in which PostgreSQL computes a value before a join, with and
without `policies of:`. Control: the other owner's rows have harmless values.
"""

import itertools

from access_finds_support import AUTH_SCHEMA
from access_support import start_device, try_deployment
from harness import parse_json, require_promise, run_cases

TENANT = "(auth.jwt() ->> 'owner_id')::int"
SCHEMA = AUTH_SCHEMA + f"""
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL, reviewer_id int, team text NOT NULL, data jsonb NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, parent_id int, amount int NOT NULL, quantity int NOT NULL,
                    code text NOT NULL DEFAULT '7', tags jsonb NOT NULL DEFAULT '[1]');
CREATE TABLE notes (id int PRIMARY KEY, item_id int NOT NULL REFERENCES items);
CREATE TABLE documents (id int PRIMARY KEY, owner_id int NOT NULL, amount int NOT NULL, code text NOT NULL DEFAULT '7');
CREATE TABLE boards (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO projects SELECT n, 1 + n % 2, 1 + n % 2, 'Team' || 1 + n % 2, jsonb_build_object('owner', 1 + n % 2) FROM generate_series(1, 8) n;
INSERT INTO items SELECT n, 1 + n % 8, nullif(greatest(n - 8, 0), 0), n, 2 FROM generate_series(1, 24) n;
INSERT INTO notes SELECT n, n FROM generate_series(1, 20) n;
INSERT INTO documents SELECT n, 1 + n % 2, n FROM generate_series(1, 8) n;
INSERT INTO boards SELECT id, owner_id FROM projects;
ALTER TABLE boards ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON boards USING (owner_id = {TENANT});
CREATE VIEW project_list AS SELECT * FROM projects;
CREATE VIEW large_items AS SELECT * FROM items WHERE amount * 2 > 10;
CREATE VIEW invoker_items WITH (security_invoker) AS SELECT * FROM items WHERE amount * 2 > 10;
CREATE VIEW wide_items AS SELECT * FROM items WHERE amount::numeric * 2 + 1 > 10;
CREATE VIEW prices WITH (security_barrier) AS SELECT project_id, amount / quantity AS value FROM items;
CREATE VIEW own_documents AS SELECT * FROM documents WHERE owner_id = {TENANT} AND amount * 2 > 4;
CREATE VIEW matching_documents AS SELECT * FROM documents WHERE '7' ~ code;
CREATE FUNCTION list_large_items() RETURNS SETOF items STABLE LANGUAGE sql AS 'SELECT * FROM items WHERE amount * 2 > 10';
CREATE FUNCTION list_doubled(factor int) RETURNS TABLE (owner_id int, value int) STABLE STRICT LANGUAGE sql AS 'SELECT owner_id, amount * factor FROM documents';
CREATE ROLE viewer;
GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated;
GRANT SELECT ON projects, boards, large_items, prices, wide_items TO viewer;
GRANT USAGE ON SCHEMA auth TO viewer;
ANALYZE;
"""
ACCESS = """link: projects.id -> items.project_id
link: boards.id -> items.project_id
link: items.id -> notes.item_id, items.parent_id"""
POISON_SQL = """
UPDATE items SET quantity = 0, amount = 2147483647, code = '(', tags = '1' FROM projects WHERE projects.id = project_id AND owner_id = 2;
UPDATE projects SET data = '1' WHERE owner_id = 2;
UPDATE documents SET amount = 2147483647, code = '(' WHERE owner_id = 2;
INSERT INTO notes SELECT 100 + id, id FROM items WHERE quantity = 0"""
CLAIMS = {"owner_id": 1, "owner_ids": [1, 3], "team": "team1", "position": "member"}
CLAIM_SQL = {":auth_owner_ids": "'{1,3}'", ":auth_owner_id": "1", ":auth_team": "'team1'", ":auth_position": "'member'"}
OWN = "owner_id = :auth_owner_id"
OWN_PROJECTS = [
    *(f"(SELECT * FROM project_list WHERE {condition})" for condition in [
        OWN, "owner_id = ANY (:auth_owner_ids)", f"{OWN} OR reviewer_id = :auth_owner_id", f"{OWN} OR :auth_position = 'admin'",
        "lower(team) = :auth_team", "data ->> 'owner' = :auth_owner_id::int::text", f"owner_id = {TENANT}", f"{OWN} ORDER BY id LIMIT 3"]),
    f"(SELECT id FROM project_list WHERE {OWN} UNION SELECT id FROM projects WHERE reviewer_id = :auth_owner_id)",
]
# Each has a column `value`.
JOINS = [
    "JOIN (SELECT project_id, id AS value FROM large_items) i ON i.project_id = p.id",
    "JOIN prices i ON i.project_id = p.id",
    "LEFT JOIN (SELECT project_id, coalesce(amount / quantity, 0) AS value FROM items) i ON i.project_id = p.id",
    "JOIN (SELECT project_id, value::int FROM items, jsonb_array_elements(tags)) i ON i.project_id = p.id",
    "JOIN (SELECT project_id, id AS value FROM items WHERE (SELECT id FROM notes WHERE item_id = items.id) > 3) i ON i.project_id = p.id",
    "JOIN (SELECT project_id, id AS value FROM items WHERE EXISTS (SELECT FROM large_items WHERE parent_id = items.id LIMIT 1)) i ON i.project_id = p.id",
]
TREE_SQL = f"""WITH RECURSIVE tree AS (SELECT i.id FROM items i JOIN projects p ON p.id = project_id WHERE {OWN} AND parent_id IS NULL
               UNION SELECT c.id FROM {{}} c JOIN tree ON c.parent_id = tree.id) SELECT id AS value FROM tree"""
OTHER_QUERIES = [
    "SELECT id AS value FROM own_documents",
    f"SELECT id AS value FROM matching_documents WHERE {OWN}",
    f"WITH doubled AS MATERIALIZED (SELECT owner_id, amount * 2 AS value FROM documents) SELECT value FROM doubled WHERE {OWN}",
    f"SELECT amount AS value FROM project_list p JOIN items ON project_id = p.id WHERE {OWN} GROUP BY amount, quantity HAVING amount / quantity > 1",
    f"""SELECT i.id AS value FROM projects p JOIN large_items i ON project_id = p.id WHERE {OWN}
        UNION SELECT -i.id FROM projects p JOIN large_items i ON project_id = p.id WHERE reviewer_id = :auth_owner_id""",
    f"SELECT p.owner_id + count(*)::int AS value FROM projects p JOIN large_items ON project_id = p.id WHERE {OWN} GROUP BY p.id",
    TREE_SQL.format("wide_items"),
    TREE_SQL.format("items").replace("id AS value FROM tree", "value FROM tree, generate_series(id, id + 1) AS value"),
    "SELECT p.owner_id + count(*)::int AS value FROM projects p, jsonb_object_keys(data) WHERE owner_id = ANY (:auth_owner_ids) GROUP BY p.id",
]
ROLE_QUERIES = [f"-- policies of: {role}\nSELECT {value} AS value FROM {table} p JOIN {view} i ON i.project_id = p.id{condition}"
                for role, (table, condition), (view, value) in [
    ("viewer", ("projects", f" WHERE {OWN}"), ("large_items", "i.id")), ("viewer", ("projects", f" WHERE {OWN}"), ("prices", "value")),
    ("viewer", ("boards", ""), ("wide_items", "i.id")), ("authenticated", ("boards", ""), ("large_items", "i.id")),
    ("authenticated", ("boards", ""), ("invoker_items", "i.id")), ("authenticated", ("boards", ""), ("prices", "value"))]]
# By a part of the cause that the refusal names.
REFUSED_QUERIES = [
    ("no chain of equalities", TREE_SQL.format("large_items")),
    ("a function reads that table", f"SELECT i.id FROM projects p JOIN list_large_items() i ON project_id = p.id WHERE {OWN}"),
    ("a function reads that table", f"SELECT value FROM list_doubled(2) WHERE {OWN}"),
    ("the query has both policies", "-- policies of: viewer\nSELECT i.id FROM boards p JOIN large_items i ON project_id = p.id"),
    ("key or row type", f"SELECT i.id, i.code FROM project_list p JOIN items i ON project_id = p.id AND amount * 2 > 10 WHERE {OWN} GROUP BY i.id"),
    ("before a join has excluded it", f"""SELECT i.id FROM project_list p JOIN items i ON project_id = p.id AND amount / quantity > 1
                                          WHERE {OWN} AND :auth_position = 'member'"""),
]


def check_results(cluster, has_trigger, statements):
    queries = {f"query{index}": sql for index, sql in enumerate(statements)}
    cluster.access = ACCESS
    cluster.start_database(SCHEMA, jit="off")
    cluster.deploy_application(queries, {})
    # A nested loop would read only the matching rows.
    cluster.run_sql("ALTER DATABASE postgres SET enable_nestloop = off")
    cluster.start_node(reexecution_ms_per_s=1000)
    expected_values = {}
    for name, sql in queries.items():
        role = sql.split()[3] if sql.startswith("--") else "NONE"
        for claim, value in CLAIM_SQL.items():
            sql = sql.replace(claim, value)
        expected_values[name] = parse_json(cluster.run_sql(
            f"""SET ROLE {role}; SET request.jwt.claims = '{{"owner_id": 1}}'; SELECT json_agg(value) FROM ({sql}) AS result"""))
    cluster.run_sql(POISON_SQL if has_trigger else "SELECT")
    device = start_device(cluster, "user1", **CLAIMS)
    for name in queries:
        device.subscribe(name)
    device.wait_for_commits()
    failures = [f"{queries[name]}: {result.get('message') or result['rows']}" for name, result in device.last_results.items()
                if sorted((row["value"] for row in result["rows"]), key=str) != sorted(expected_values[name], key=str)]
    require_promise(not failures, f"{len(failures)} of {len(queries)} results differ from PostgreSQL's: {failures[:5]}")


def joins_are_guarded(cluster, has_trigger):
    check_results(cluster, has_trigger, [f"SELECT value FROM {projects} p {join}" for projects, join in itertools.product(OWN_PROJECTS, JOINS)])


def other_forms_are_guarded(cluster, has_trigger):
    check_results(cluster, has_trigger, OTHER_QUERIES + ROLE_QUERIES)


def unguarded_queries_are_refused(cluster, has_trigger):
    cluster.access = ACCESS
    cluster.start_database(SCHEMA)
    for cause, sql in REFUSED_QUERIES * has_trigger:
        refusal = str(try_deployment(cluster, {"items": sql}, {}))
        require_promise("could fail on a row of public." in refusal and cause in refusal, f"{sql} gives {refusal}")


run_cases(joins_are_guarded, other_forms_are_guarded, unguarded_queries_are_refused)
