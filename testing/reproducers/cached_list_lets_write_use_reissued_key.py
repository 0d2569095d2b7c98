"""A write does not change another row through a key from a list that the device last synchronized before a restore.

The list is closed while the device synchronizes another one with the restored database. Offline, the user opens the list,
selects the lost invoice, and saves on a screen that has closed the list.
Control: the list stays open.
"""

from harness import run_reproducer
from invoice_support import MUTATIONS, OTHER_INVOICE_SQL, QUERIES, SCHEMA, require_other_total
from operator_support import create_base_backup, restore_base_backup

NOTES_QUERY = "SELECT id FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {**QUERIES, "notes": NOTES_QUERY}, MUTATIONS)
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("INSERT INTO invoices (customer) VALUES ('lost')")
    device = cluster.open_device("invoices", "notes")
    device.unsubscribe("invoices")
    device.restart()
    restore_base_backup(cluster, backup_directory, reissues_keys=True)
    cluster.run_sql(f"{OTHER_INVOICE_SQL}; INSERT INTO notes VALUES (50, 1)")
    device.wait_until_settled()
    device.set_online(False)
    device.subscribe("invoices")
    assert device.get_rows("invoices") == [{"id": 1, "customer": "lost"}]
    if has_trigger:
        device.unsubscribe("invoices")
    device.run_mutation("charge_invoice", id=1, amount=500)
    device.set_online(True)
    require_other_total(cluster, device, 0)


run_reproducer(check)
