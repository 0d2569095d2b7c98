"""SEC-10 and P4: no expression of a re-executed query fails on a row that the claims exclude.

Control: the other owner's rows have harmless values.
"""

from database_support import require_within, try_deploy
from harness import parse_json, require_promise, run_cases

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL DEFAULT 'pump');
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL, quantity int NOT NULL,
                    code text NOT NULL DEFAULT '7', data jsonb NOT NULL DEFAULT '{"size": 2}', due_at timestamp NOT NULL DEFAULT '2030-01-01');
CREATE TABLE notes (id int PRIMARY KEY, item_id int NOT NULL REFERENCES items);
INSERT INTO projects SELECT n, 1 + n % 2 FROM generate_series(1, 20) n;
INSERT INTO items SELECT n, 1 + n % 20, n, 2 FROM generate_series(1, 200) n;
INSERT INTO notes SELECT n, 3 * n FROM generate_series(1, 60) n;
CREATE VIEW project_items AS SELECT i.*, p.owner_id, p.name, i.amount / i.quantity AS price FROM projects p JOIN items i ON i.project_id = p.id;
CREATE VIEW costly_items AS SELECT * FROM items WHERE amount / quantity > 10;
CREATE VIEW project_prices AS SELECT project_id, sum(amount / quantity)::int AS price FROM items GROUP BY project_id;
CREATE VIEW guarded_prices AS SELECT project_id, sum(amount / nullif(quantity, 0))::int AS price FROM items WHERE lower(code) <> '' GROUP BY project_id;
CREATE VIEW large_items AS SELECT * FROM items WHERE amount * 2 > 100;
CREATE VIEW "Late items" (item_id, parent_id) AS SELECT id, project_id FROM large_items WHERE due_at + interval '2 days' > '2030-01-01';
CREATE VIEW project_totals AS SELECT project_id, sum(amount * 2)::int AS total FROM items GROUP BY project_id;
CREATE FUNCTION parse_code(text) RETURNS int IMMUTABLE LANGUAGE plpgsql COST 1 AS $$ BEGIN RETURN $1::int; END $$;
ANALYZE;
"""
ACCESS = "link: projects.id -> items.project_id\nlink: items.id -> notes.item_id"
POISON_SQL = """UPDATE items SET quantity = 0, amount = 2147483647, code = '(', data = '{"size": "large"}', due_at = '294276-12-31'
                FROM projects WHERE projects.id = project_id AND owner_id = 2"""
OWN = "owner_id = :auth_owner_id"
JOIN = "projects p JOIN items i ON i.project_id = p.id"
CONDITIONS = ["price > 50", "code::int = 7", "(data -> 'size')::int = 2", "amount * 2 > 100", "name ~ code", "parse_code(code) = 7",
              "due_at + interval '2 days' > '2030-01-01'", "(id < 9 OR 10 / quantity > 1)", "(code <> '' AND (id > 3 AND amount % quantity = 1))",
              "NOT EXISTS (SELECT FROM notes WHERE item_id = project_items.id AND id > 100 / quantity)"]
GROUPED_SQL = f"""SELECT id, label FROM projects JOIN (SELECT project_id, max({{}}) AS label FROM items GROUP BY project_id) AS labels
                  ON project_id = id WHERE {OWN} ORDER BY id"""
ACCEPTED_QUERIES = [
    GROUPED_SQL.format("format('%s', jsonb_build_object('code', code)) || substr(code, 1, 2) || split_part(code, '-', 1)"),
    *(f"SELECT id FROM project_items WHERE {condition} AND {OWN} ORDER BY id LIMIT 50" for condition in CONDITIONS),
    f"SELECT i.id FROM projects p, items i WHERE i.project_id = p.id AND {OWN} AND amount / quantity > 50 ORDER BY due_at, i.id",
    f"SELECT i.id FROM items i WHERE code::int = 7 AND project_id IN (SELECT id FROM projects WHERE {OWN}) ORDER BY due_at, id",
    f"""SELECT p.id, p.name, count(n.id)::int AS note_count FROM {JOIN} LEFT JOIN notes n ON n.item_id = i.id, LATERAL (SELECT i.id AS own_id) AS own
        WHERE {OWN} AND own_id / quantity > 9 GROUP BY p.id HAVING sum(amount) / sum(quantity) > 1 ORDER BY p.id""",
    f"SELECT count(*)::int AS item_count FROM project_items WHERE {OWN} AND price > 1000",
    f"SELECT id, price FROM project_items WHERE {OWN} ORDER BY price, id",
    f"""SELECT id, (SELECT max(amount / quantity) FROM items WHERE project_id = p.id AND code::int = 7) AS price
        FROM projects p WHERE {OWN} ORDER BY name, id""",
    f"SELECT id FROM projects p WHERE (SELECT max(amount / quantity) FROM items WHERE project_id = p.id) > 95 AND {OWN} ORDER BY name, id",
    f"SELECT id, price FROM projects JOIN guarded_prices ON project_id = id WHERE {OWN} ORDER BY id",
    f"WITH prices AS (SELECT p.id, sum(amount / quantity)::int AS price FROM {JOIN} WHERE {OWN} GROUP BY p.id) SELECT id FROM prices ORDER BY price, id",
]
LARGE = "amount * 2 > 100"
OVERFLOWING_QUERIES = [
    f"SELECT i.id FROM projects p JOIN large_items i ON i.project_id = p.id WHERE {OWN} ORDER BY due_at, i.id LIMIT 7",
    f'SELECT item_id FROM projects JOIN "Late items" ON parent_id = id WHERE {OWN} ORDER BY item_id',
    f"SELECT p.id, count(i.id)::int AS item_count FROM projects p LEFT JOIN large_items i ON i.project_id = p.id WHERE {OWN} GROUP BY p.id ORDER BY p.id",
    f"SELECT id, total FROM projects JOIN project_totals ON project_id = id WHERE {OWN} ORDER BY id",
    f"SELECT i.id FROM {JOIN} AND {LARGE} WHERE {OWN} AND 100 / quantity > 1 ORDER BY due_at, i.id",
    f"SELECT id FROM projects p WHERE {OWN} AND EXISTS (SELECT FROM large_items WHERE project_id = p.id AND id > 190) ORDER BY id",
    f"SELECT id FROM projects p WHERE {OWN} AND NOT EXISTS (SELECT FROM large_items WHERE project_id = p.id AND id > 190) ORDER BY id",
    f"SELECT id FROM large_items WHERE project_id IN (SELECT id FROM projects WHERE {OWN}) ORDER BY id",
    f"SELECT n.id FROM notes n JOIN large_items i ON i.id = item_id JOIN projects p ON p.id = project_id WHERE {OWN} ORDER BY n.id",
    f"""SELECT i.id, (SELECT count(*)::int FROM items other WHERE other.project_id = i.project_id) AS item_count
        FROM projects p JOIN large_items i ON i.project_id = p.id WHERE {OWN} ORDER BY i.id""",
    f"""SELECT i.id FROM projects p JOIN (SELECT id, project_id FROM large_items UNION SELECT -id, project_id FROM items) AS i ON i.project_id = p.id
        WHERE {OWN} ORDER BY i.id""",
    f"""SELECT i.id, rank::int FROM projects p JOIN (SELECT *, rank() OVER (PARTITION BY project_id ORDER BY id) FROM large_items) AS i ON i.project_id = p.id
        WHERE {OWN} ORDER BY i.id""",
]
REFUSED_QUERIES = [
    *map(GROUPED_SQL.format, ["format(code, id)", "format('%I', code)", "jsonb_build_object(code, 1)::text", "split_part(code, '-', quantity)"]),
    f"SELECT i.id FROM projects p JOIN costly_items i ON i.project_id = p.id WHERE {OWN}",
    f"SELECT id, price FROM projects JOIN project_prices ON project_id = id WHERE {OWN}",
    f"SELECT i.id FROM projects p JOIN items i ON i.project_id = p.id AND code::int = 7 WHERE {OWN} ORDER BY due_at",
    f"SELECT id FROM projects p WHERE {OWN} AND EXISTS (SELECT FROM items WHERE project_id = p.id AND amount / quantity > 5) ORDER BY name",
    f"SELECT id FROM project_items WHERE {OWN} AND price > 5 UNION SELECT id FROM projects WHERE {OWN}",
]


def accepted_queries_equal_postgres(cluster, has_trigger):
    check_results(cluster, has_trigger, ACCEPTED_QUERIES)


def nested_overflows_fail_no_query(cluster, has_trigger):
    check_results(cluster, has_trigger, OVERFLOWING_QUERIES)


def check_results(cluster, has_trigger, queries):
    cluster.access = ACCESS
    cluster.start(SCHEMA, {f"query{index}": sql for index, sql in enumerate(queries)}, {})
    select_sql = "SELECT coalesce(json_agg(result), '[]') FROM ({}) AS result"
    expected_rows = {name: parse_json(cluster.run_sql(select_sql.format(sql.replace(":auth_owner_id", "1")))) for name, sql in cluster.queries.items()}
    cluster.run_sql(POISON_SQL if has_trigger else "SELECT")
    device = cluster.open_device()
    for name in expected_rows:
        device.subscribe(name)

    def list_differences():
        results = {name: device.last_results[name] for name in expected_rows}
        return [(cluster.queries[name], result.get("message")) for name, result in results.items()
                if (result["status"], result["rows"]) != ("current", expected_rows[name])]
    require_within(lambda: not list_differences(), lambda: f"these differ: {list_differences()}")


def unprotected_queries_are_refused(cluster, has_trigger):
    cluster.access = ACCESS
    cluster.start_database(SCHEMA)
    for sql in REFUSED_QUERIES * has_trigger:
        refusal = try_deploy(cluster, {"items": sql}, {})
        require_promise("could fail on a row of public.items" in str(refusal), f"{sql} gives {refusal}")


run_cases(accepted_queries_equal_postgres, nested_overflows_fail_no_query, unprotected_queries_are_refused)
