"""A pending write does not use a reissued key after the undeclared restore of a copy of a stopped server.

Control: the restored server makes no checkpoint before the node starts.
"""

from harness import Device, run_command, run_reproducer
from invoice_support import MUTATIONS, OTHER_INVOICE_SQL, QUERIES, SCHEMA, declare_awaited_restore, require_other_total
from operator_support import restore_base_backup, wipe_node


def check(cluster, has_trigger, device_class=Device):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    backup_directory = cluster.directory / "backup"
    cluster.database.stop()
    run_command("cp", "-a", cluster.database.directory, backup_directory)
    cluster.database.start()
    cluster.run_sql("INSERT INTO invoices (customer) VALUES ('lost')")
    device = device_class(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("invoices")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("charge_invoice", id=1, amount=500)
    wipe_node(cluster)
    node = cluster.nodes.pop()
    restore_base_backup(cluster, backup_directory, is_declared=False)
    cluster.run_sql(f"{OTHER_INVOICE_SQL}; SELECT pg_switch_wal()")
    if has_trigger:
        cluster.run_sql("CHECKPOINT")
    node.start()
    device.set_online(True)
    if device_class is Device:
        declare_awaited_restore(cluster, device)
    require_other_total(cluster, device, 0)


if __name__ == "__main__":
    run_reproducer(check)
