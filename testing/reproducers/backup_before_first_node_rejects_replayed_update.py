"""After a restore of a physical backup from between the first deployment and the first node's start, an uncontested update is `superseded`.

Control: the node starts before the backup.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    if not has_trigger:
        cluster.start_node()
    backup_directory = create_base_backup(cluster)
    if has_trigger:
        cluster.start_node()
    device = cluster.open_device("all_tickets")
    device.run_mutation("rename_ticket", id=1, title="confirmed")
    device.wait_until_settled()
    restore_with_other_writer(cluster, backup_directory, device, "SELECT")
    codes = list_rejection_codes(device)
    require_promise(not codes, f"an uncontested replay is rejected: {codes}")


run_reproducer(check)
