"""Orders with a version."""

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL DEFAULT 1, total int NOT NULL DEFAULT 0);
CREATE INDEX ON orders (owner_id, id);
INSERT INTO orders VALUES (101, 1), (102, 1);
"""
ORDERS_SQL = "SELECT id, version FROM orders WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 20"
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
EDIT_SQL = f"UPDATE orders SET version = version + 1 {OWN_ROW} AND version = :seen"
