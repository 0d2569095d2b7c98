"""A write to a row that the device received from the restored database is applied.

The device is offline and has opened a list of another table, which it last synchronized before the restore.
Control: it does not open that list.
"""

from harness import require_promise, run_reproducer
from invoice_support import MUTATIONS, QUERIES, SCHEMA
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database

NOTES_QUERY = "SELECT id FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA + "; INSERT INTO notes VALUES (50, 1)", {**QUERIES, "notes": NOTES_QUERY}, MUTATIONS)
    device = cluster.open_device("invoices", "notes")
    device.unsubscribe("notes")
    device.restart()
    restore_base_backup(cluster, create_base_backup(cluster), reissues_keys=True)
    cluster.run_sql("INSERT INTO invoices (customer) VALUES ('new')")
    device.wait_until_settled()
    device.set_online(False)
    if has_trigger:
        device.subscribe("notes")
    device.run_mutation("charge_invoice", id=1, amount=500)
    device.set_online(True)
    wait_for_database(cluster, device)
    require_promise(not device.get_rejections(), f"a write that is newer than the restore is rejected: {list_rejection_codes(device)}")


run_reproducer(check)
