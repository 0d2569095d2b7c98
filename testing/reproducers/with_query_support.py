"""An order whose AFTER trigger stores the number of its lines, and a statement that inserts it in a WITH query, and then a line."""

from harness import require_promise
from writes_finds_support import check_same_effect

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, line_count int);
CREATE TABLE order_lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders);
CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE orders SET line_count = (SELECT count(*) FROM order_lines WHERE order_id = NEW.id) WHERE id = NEW.id; RETURN NULL; END $$;
"""
TRIGGER_SQL = "CREATE CONSTRAINT TRIGGER count_lines AFTER INSERT ON orders INITIALLY {} FOR EACH ROW EXECUTE FUNCTION count_lines();"
QUERIES = {"all_orders": "SELECT id, line_count FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
SQL = """WITH created AS (INSERT INTO orders (id, owner_id) VALUES (:id, :auth_owner_id) RETURNING id, owner_id)
INSERT INTO order_lines (id, order_id) SELECT :line_id, id FROM created WHERE owner_id = :auth_owner_id"""
STATE_SQL = "SET CONSTRAINTS ALL IMMEDIATE; SELECT line_count || ' lines' FROM orders"


def check_line_count(cluster, is_deferred, is_created_later):
    trigger_sql = TRIGGER_SQL.format("DEFERRED" if is_deferred else "IMMEDIATE")
    schema, migration_sql = (SCHEMA, trigger_sql) if is_created_later else (SCHEMA + trigger_sql, None)
    refusal = check_same_effect(cluster, schema, QUERIES, SQL, {"id": 1, "line_id": 1}, STATE_SQL, migration_sql)
    require_promise(not refusal, f"the statement is not deployed {refusal}")
