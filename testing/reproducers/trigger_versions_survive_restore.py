"""After a restore, a pending edit may match a version that its device's earlier write has produced through a trigger.

It may not if that write found another writer's version, as in order 2. Control: there is no other writer.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL, body text) PARTITION BY LIST (id);
CREATE TABLE all_orders PARTITION OF orders DEFAULT;
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, owner_id int NOT NULL);
INSERT INTO orders VALUES (1, 1, 1, 'backup'), (2, 1, 1, 'backup');
CREATE FUNCTION touch_order() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO orders VALUES (NEW.order_id, 1, 1) ON CONFLICT (id) DO UPDATE SET version = orders.version + 1; RETURN NEW; END $$;
CREATE TRIGGER touch_order BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION touch_order()"""
QUERIES = {"orders": "SELECT id, version, body FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "add_line": "-- unrestricted: lines.order_id\nINSERT INTO lines (id, order_id, owner_id) VALUES (:id, :id, :auth_owner_id)",
    "edit_order": "UPDATE orders SET body = 'device', version = version + 1 WHERE id = :id AND owner_id = :auth_owner_id AND version = :seen",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("orders")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("UPDATE orders SET version = 2, body = 'lost' WHERE id = 2")
    device.wait_until_settled()
    device.set_online(False)
    for order_id, version in ((1, 2), (2, 3), (3, 1)):
        device.run_mutation("add_line", id=order_id)
        device.run_mutation("edit_order", id=order_id, seen=version)
    restore_with_other_writer(cluster, backup_directory, device, f"UPDATE orders SET version = 2, body = 'other' WHERE id = 2 AND {has_trigger}")
    bodies, expected = cluster.run_sql("SELECT body FROM orders ORDER BY id").split(), ["device", "other" if has_trigger else "backup", "device"]
    require_promise(bodies == expected, f"the bodies are {bodies}, expected {expected}; rejections: {list_rejection_codes(device)}")
    assert cluster.run_sql("SELECT count(*) FROM lines") == "3"


run_reproducer(check)
