"""After a restore to a physical backup from before the first deployment, an uncontested update returns.

Control: the backup is taken after the first deployment.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, run_muster, wait_for_database


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    early_backup = create_base_backup(cluster, "early_backup")
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    node = cluster.start_node()
    device = cluster.open_device("all_tickets")
    late_backup = create_base_backup(cluster, "late_backup")
    old_id = cluster.run_sql("SELECT id FROM muster.database_ids")
    for ticket_id in (1, 2):
        device.run_mutation("rename_ticket", id=ticket_id, title="confirmed")
    device.wait_until_settled()
    device.set_online(False)
    cluster.nodes.pop().stop()
    restore_base_backup(cluster, early_backup if has_trigger else late_backup, is_declared=False)
    cluster.run_sql("UPDATE tickets SET title = 'later' WHERE id = 2")
    cluster.deploy_application()
    cluster.run_sql(f"INSERT INTO muster.database_ids VALUES ('{old_id}') ON CONFLICT DO NOTHING")
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    cluster.nodes.append(node)
    device.set_online(True)
    wait_for_database(cluster, device)
    titles = cluster.run_sql("SELECT title FROM tickets WHERE id <= 2 ORDER BY id").split()
    assert titles[1] == "later", titles
    require_promise(titles[0] == "confirmed", f"nobody else wrote the row, and the rejections are {list_rejection_codes(device)}")


run_reproducer(check)
