"""Regression test: with `--skip-keys 0`, a restore leaves no gap in a sequence.

Trigger: each pending insert's trigger updates a row with a version.
Control: there is no restore.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup, run_muster
from order_version_support import EDIT_SQL, ORDERS_SQL, SCHEMA

INVOICE_SCHEMA = """CREATE TABLE invoices (id int PRIMARY KEY, number serial UNIQUE, owner_id int NOT NULL);
CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE orders SET total = total + 1 WHERE id = 101; RETURN NULL; END $$;
CREATE TRIGGER add_total AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION add_total()"""
MUTATIONS = {"create_invoice": "INSERT INTO invoices (id, owner_id) VALUES (:id, :auth_owner_id)", "edit_order": EDIT_SQL}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + INVOICE_SCHEMA, {"orders": ORDERS_SQL}, MUTATIONS)
    device = cluster.open_device("orders")
    backup_directory = create_base_backup(cluster)
    device.set_online(False)
    for invoice_id in range(3):
        device.run_mutation("create_invoice", id=invoice_id)
    if has_trigger:
        restore_base_backup(cluster, backup_directory, is_declared=False)
        run_muster(cluster, "restore", "--no-revocations", "--skip-keys", 0)
    device.set_online(True)
    device.wait_until_settled()
    numbers = cluster.run_sql("SELECT number FROM invoices ORDER BY id").split()
    require_promise(numbers == ["1", "2", "3"], f"the invoices have the numbers {numbers}; expected 1 to 3")


run_reproducer(check)
