"""A pending write does not use a reissued key if the restored server restarts before a node connects.

The restart moves the position of the server's start beyond the device's. Control: no restart.
"""

from harness import Device, run_reproducer
from invoice_support import OTHER_INVOICE_SQL, declare_awaited_restore, require_other_total, show_lost_invoice
from operator_support import restore_base_backup, wipe_node


def check(cluster, has_trigger, stop_mode="fast", prepare_node=wipe_node, has_later_marks=True, device_class=Device):
    device, backup_directory = show_lost_invoice(cluster, device_class, has_later_marks)
    device.run_mutation("charge_invoice", id=1, amount=500)
    prepare_node(cluster)
    node = cluster.nodes.pop()
    node.stop()
    restore_base_backup(cluster, backup_directory, is_declared=False)
    cluster.run_sql(f"SELECT pg_switch_wal(); {OTHER_INVOICE_SQL}")
    if has_trigger:
        cluster.database.stop(stop_mode)
        cluster.database.start()
    node.start()
    device.set_online(True)
    if device_class is Device:
        declare_awaited_restore(cluster, device)
    require_other_total(cluster, device, 0)


if __name__ == "__main__":
    run_reproducer(check)
