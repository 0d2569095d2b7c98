"""MU1: the AFTER trigger of a WITH query runs after the rest of its statement, as in psql, or the statement is refused.

The trigger stores the number of an order's lines, which the rest of the statement inserts. Control: the trigger is deferred.
"""

from harness import run_reproducer
from writes_finds_support import check_same_effect

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, line_count int);
CREATE TABLE order_lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders);
CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE orders SET line_count = (SELECT count(*) FROM order_lines WHERE order_id = NEW.id) WHERE id = NEW.id; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER count_lines AFTER INSERT ON orders INITIALLY {} FOR EACH ROW EXECUTE FUNCTION count_lines();
"""
QUERIES = {"all_orders": "SELECT id, line_count FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
SQL = """WITH created AS (INSERT INTO orders (id, owner_id) VALUES (:id, :auth_owner_id) RETURNING id, owner_id)
INSERT INTO order_lines (id, order_id) SELECT :line_id, id FROM created WHERE owner_id = :auth_owner_id"""


def check(cluster, has_trigger):
    return check_same_effect(cluster, SCHEMA.format("IMMEDIATE" if has_trigger else "DEFERRED"), QUERIES, SQL, {"id": 1, "line_id": 1},
                             "SET CONSTRAINTS ALL IMMEDIATE; SELECT line_count || ' lines' FROM orders")


run_reproducer(check, known_failure="the database has '0 lines'")
