"""P1, P4: a valid write that follows a rejection gets its verdict, whatever the columns of the tables that its trigger reads are called.

Trigger: an undeclared trigger reads a table that has a column `source`, through a B-tree index. An earlier write of the backlog is rejected.
Control: the column is called `origin`.
"""

from database_support import list_rejection_codes, push_backlog, require_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE prices (product text PRIMARY KEY, price int NOT NULL, {column} text NOT NULL);
INSERT INTO prices VALUES ('bolt', 3, 'catalog'), ('nut', 2, 'catalog');
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, product text NOT NULL, quantity int NOT NULL CHECK (quantity > 0), total int);
CREATE FUNCTION set_total() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.total := NEW.quantity * (SELECT price FROM prices WHERE product = NEW.product);
    RETURN NEW;
END $$;
CREATE TRIGGER set_total BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_total();
"""
QUERIES = {"orders": "SELECT id, product, quantity, total FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_order": "INSERT INTO orders (id, owner_id, product, quantity) VALUES (:id, :auth_owner_id, :product, :quantity)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(column="source" if has_trigger else "origin"), QUERIES, MUTATIONS)
    device = cluster.open_device("orders")
    device.wait_for_commits()
    push_backlog(device, ("add_order", {"id": 1, "product": "bolt", "quantity": 0}), ("add_order", {"id": 2, "product": "nut", "quantity": 5}))
    require_verdicts(device)
    codes = list_rejection_codes(device)
    require_promise(codes == ["23514"], f"the rejections are {codes}")


run_reproducer(check)
