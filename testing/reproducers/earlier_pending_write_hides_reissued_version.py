"""Regression test: a pending edit overwrites the writer who got its version again, if an earlier pending write touched the row without its key.

For order 1 that is a line's trigger, and for order 2 an update of several rows. Control: there are no earlier writes.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL, line_count int NOT NULL, is_read boolean, body text);
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, owner_id int NOT NULL);
INSERT INTO orders VALUES (1, 1, 1, 1, true), (2, 1, 1, 0, false); INSERT INTO lines VALUES (1, 1, 1);
CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN UPDATE orders SET line_count = line_count - 1 WHERE id = OLD.order_id; RETURN NULL; END $$;
CREATE TRIGGER count_lines AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION count_lines()"""
QUERIES = {"orders": "SELECT id, version, body FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "delete_line": "DELETE FROM lines WHERE id = :id AND owner_id = :auth_owner_id",
    "read_orders": "UPDATE orders SET is_read = true WHERE NOT is_read AND owner_id = :auth_owner_id",
    "edit_order": "UPDATE orders SET body = 'device', version = version + 1 WHERE id = :id AND owner_id = :auth_owner_id AND version = :seen",
}


def check(cluster, has_trigger, order_count=2):
    cluster.start(f"{SCHEMA}; INSERT INTO orders SELECT generate_series(3, {order_count}), 1, 1, 0, false", QUERIES, MUTATIONS)
    device = cluster.open_device("orders")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("UPDATE orders SET version = 2, body = 'lost'")
    device.wait_until_settled()
    device.set_online(False)
    if has_trigger:
        device.run_mutation("delete_line", id=1)
        device.run_mutation("read_orders")
    for order_id in (1, 2):
        device.run_mutation("edit_order", id=order_id, seen=2)
    restore_with_other_writer(cluster, backup_directory, device, "UPDATE orders SET version = 2, body = 'other'")
    bodies = cluster.run_sql("SELECT body FROM orders WHERE id <= 2 ORDER BY id").split()
    require_promise(bodies == ["other", "other"], f"the edits overwrote texts that their device never saw: {bodies}")


if __name__ == "__main__":
    run_reproducer(check)
