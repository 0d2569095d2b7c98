"""`-- after restore: apply` counts for earlier writes of the same SQL, also after a column was widened.

Control: no migration.
"""

from harness import OWN_ROW, require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, run_muster, wait_for_database

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL);
INSERT INTO stock VALUES (1, 1, 100);
"""
QUERIES = {"my_stock": "SELECT id, quantity FROM stock WHERE owner_id = :auth_owner_id ORDER BY id"}
SQL = f"UPDATE stock SET quantity = quantity - :count {OWN_ROW}"


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, QUERIES, {"use_part": SQL})
    if has_trigger:
        cluster.run_sql("ALTER TABLE stock ALTER quantity TYPE bigint")
        cluster.wait_for_nodes()
    device = cluster.open_device("my_stock")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("use_part", id=1, count=5)
    wait_for_database(cluster, device)
    device.set_online(False)

    node.stop()
    cluster.nodes.clear()
    restore_base_backup(cluster, backup_directory, is_declared=False)
    run_muster(cluster, "deploy", cluster.write_application(QUERIES, {"use_part": f"-- after restore: apply\n{SQL}"}), "--keep-old")
    run_muster(cluster, "restore", "--no-revocations")
    cluster.nodes.append(node)
    node.start()
    cluster.run_sql("UPDATE stock SET quantity = quantity + 10")
    device.set_online(True)
    wait_for_database(cluster, device)
    quantity = cluster.run_sql("SELECT quantity FROM stock")
    require_promise(quantity == "105", f"quantity is {quantity}, expected 105; the rejections are {list_rejection_codes(device)}")


run_reproducer(check)
