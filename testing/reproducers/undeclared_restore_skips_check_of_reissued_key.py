"""A write that was pending at a restore does not use a reissued key, even if it arrives before `muster restore`.

Control: the restore is declared first.
"""

from harness import Device, run_reproducer
from invoice_support import OTHER_INVOICE_SQL, declare_awaited_restore, require_other_total, show_lost_invoice
from operator_support import restore_base_backup, wipe_node


def check(cluster, has_trigger, device_class=Device, prepare_node=wipe_node):
    device, backup_directory = show_lost_invoice(cluster, device_class)
    device.run_mutation("charge_invoice", id=1, amount=500)
    prepare_node(cluster)
    restore_base_backup(cluster, backup_directory, is_declared=not has_trigger, reissues_keys=True)
    cluster.run_sql(OTHER_INVOICE_SQL)
    device.set_online(True)
    if has_trigger and device_class is Device:
        declare_awaited_restore(cluster, device)
    require_other_total(cluster, device, 0)


if __name__ == "__main__":
    run_reproducer(check)
