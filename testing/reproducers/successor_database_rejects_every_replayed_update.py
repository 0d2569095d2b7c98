"""After a restore to a dump from before the first deployment, the uncontested writes return, and a later edit stays.

Control: the backup is taken after the first deployment, while a node runs.
"""

import signal
import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_command, run_reproducer
from operator_support import list_rejection_codes, run_muster, wait_for_database, wait_for_verdicts


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    dump_path = cluster.directory / "backup.dump"
    run_command("pg_dump", "-Fc", "-f", dump_path, cluster.database.url)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    node = cluster.start_node()
    device = cluster.open_device("all_tickets")
    time.sleep(2)
    if not has_trigger:
        run_command("pg_dump", "-Fc", "-f", dump_path, cluster.database.url)
    old_id = cluster.run_sql("SELECT id FROM muster.database_ids")
    device.run_mutation("rename_ticket", id=1, title="confirmed")
    device.run_mutation("delete_ticket", id=2)
    device.run_mutation("set_note", id=3, note="lost")
    wait_for_verdicts(device)
    node.stop(signal.SIGTERM)
    device.wait_for_status("all_tickets", "stale")
    run_muster(cluster, "uninstall", "--discard-write-streams")
    run_command("pg_restore", "--clean", "--if-exists", "-d", cluster.database.url, dump_path)
    cluster.run_sql("UPDATE tickets SET note = 'later' WHERE id = 3")
    cluster.deploy_application()
    cluster.run_sql(f"INSERT INTO muster.database_ids VALUES ('{old_id}') ON CONFLICT DO NOTHING")
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    wait_for_database(cluster, device)
    codes = list_rejection_codes(device)
    require_promise(codes == [("set_note", "superseded")], f"only set_note was contested, and the rejections are {codes}")


run_reproducer(check)
