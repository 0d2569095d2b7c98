"""After a restore that lost nothing, several pending writes to one row are all applied, whatever generated its key.

The keys are a text from a sequence, an imported number above its sequence, and one that the device supplies.
Control: no restore.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database

SCHEMA = """
CREATE SEQUENCE numbers;
CREATE TABLE invoices (id text PRIMARY KEY DEFAULT 'INV-' || nextval('numbers'), total int NOT NULL DEFAULT 0);
CREATE TABLE orders (id serial PRIMARY KEY, total int NOT NULL DEFAULT 0);
INSERT INTO invoices DEFAULT VALUES;
INSERT INTO orders VALUES (500)"""
QUERIES = {"orders": "-- access: public\nSELECT id, total FROM orders ORDER BY id"}
MUTATIONS = {
    "charge_invoice": "-- access: public\nUPDATE invoices SET total = total + 1 WHERE id = :id",
    "charge_order": "-- access: public\nUPDATE orders SET total = total + 1 WHERE id = :id",
    "create_order": "-- access: public\nINSERT INTO orders (id) VALUES (:id)",
    "create_invoice": "-- access: public\nINSERT INTO invoices (id) VALUES (:id)",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("orders")
    backup_directory = create_base_backup(cluster)
    device.set_online(False)
    device.run_mutation("create_order", id=600)
    device.run_mutation("create_invoice", id="manual")
    for _ in range(3):
        for name, key in (("charge_invoice", "INV-1"), ("charge_invoice", "manual"), ("charge_order", 500), ("charge_order", 600)):
            device.run_mutation(name, id=key)
    if has_trigger:
        restore_base_backup(cluster, backup_directory)
    device.set_online(True)
    wait_for_database(cluster, device)
    totals = cluster.run_sql("SELECT total FROM invoices UNION ALL SELECT total FROM orders").split()
    require_promise(totals == ["3"] * 4, f"the totals are {totals}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
