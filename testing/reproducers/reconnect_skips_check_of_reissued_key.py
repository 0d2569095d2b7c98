"""A write that was pending at a restore does not use a reissued key, even after its device has seen the restored database.

An earlier write waits for a lock while the device gets a checkpoint and restarts. A write that it makes after that is applied.
Control: the device does not restart.
"""

from harness import Device, run_reproducer, wait_until
from invoice_support import OTHER_INVOICE_SQL, require_other_total, show_lost_invoice
from operator_support import restore_base_backup


def check(cluster, has_trigger, device_class=Device):
    device, backup_directory = show_lost_invoice(cluster, device_class)
    device.run_mutation("add_note", id=1)
    device.run_mutation("charge_invoice", id=1, amount=500)
    restore_base_backup(cluster, backup_directory, reissues_keys=True)
    cluster.run_sql(OTHER_INVOICE_SQL)
    session = cluster.database.open_session()
    session.run_sql("BEGIN; LOCK notes IN SHARE MODE")
    device.set_online(True)
    wait_until(lambda: not device.find_difference("invoices"), "the device shows the restored database")
    if has_trigger:
        device.restart()
        wait_until(lambda: device.get_status()["blocked_write"], "the first write waits on the new connection")
    device.run_mutation("charge_invoice", id=1, amount=7)
    session.run_sql("COMMIT")
    require_other_total(cluster, device, 7)


if __name__ == "__main__":
    run_reproducer(check)
