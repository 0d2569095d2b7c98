"""A write does not change another row through a key from a failed list, which still shows its rows from before a restore.

The backup lacks a column that the list reads, until the migration is repeated.
Control: the device makes the write before it reconnects.
"""

from harness import run_reproducer
from invoice_support import MUTATIONS, OTHER_INVOICE_SQL, SCHEMA, require_other_total
from operator_support import create_base_backup, restore_base_backup

QUERIES = {"notes": "SELECT id FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
INVOICES_QUERY = "SELECT id, customer, remark FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"


def run_migration(cluster):
    cluster.run_sql("ALTER TABLE invoices ADD remark text")
    cluster.deploy_application({**QUERIES, "invoices": INVOICES_QUERY})


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    backup_directory = create_base_backup(cluster)
    run_migration(cluster)
    cluster.run_sql("INSERT INTO invoices (customer) VALUES ('lost')")
    device = cluster.open_device("invoices", "notes", options=("--catalog", cluster.export_catalog()))
    device.set_online(False)
    restore_base_backup(cluster, backup_directory, reissues_keys=True)
    cluster.run_sql(f"{OTHER_INVOICE_SQL}; INSERT INTO notes VALUES (50, 1)")
    if has_trigger:
        device.set_online(True)
        device.wait_until_settled("notes")
        device.wait_for_status("invoices", "error")
    assert device.get_rows("invoices")[0]["customer"] == "lost"
    device.run_mutation("charge_invoice", id=1, amount=500)
    device.set_online(True)
    run_migration(cluster)
    require_other_total(cluster, device, 0)


run_reproducer(check)
