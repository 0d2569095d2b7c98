"""RST-1, docs/restores.md step 2: a dump of 0.4.0 that `pg_restore --clean` loads after the upgrade can be deployed and declared.

Trigger: the operator takes a dump before the upgrade, as a precaution, and restores it in place afterwards.
Control: the dump is taken after the upgrade.
"""

import os
import subprocess

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, BrokenPromise, require_promise, run_command, run_reproducer
from operator_support import list_rejection_codes, run_muster, wait_for_database


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    database, dump_path = cluster.database, cluster.directory / "dump"
    directory = cluster.write_application(TICKET_QUERIES, TICKET_MUTATIONS)
    run_command(os.environ["MUSTER_RELEASE_0_4"] if has_trigger else "muster", "deploy", directory, "--database-url", database.url)
    # A running node does this twice a second.
    cluster.run_sql("SELECT muster.mark_clock()")
    run_command(database.binary_directory / "pg_dump", "-Fc", "-d", database.url, "-f", dump_path)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    node = cluster.start_node()
    device = cluster.open_device("all_tickets")
    for ticket_id in (1, 2):
        device.run_mutation("rename_ticket", id=ticket_id, title="confirmed")
    device.wait_until_settled()
    device.set_online(False)

    node.stop()
    subprocess.run([database.binary_directory / "pg_restore", "--clean", "--if-exists", "-d", database.url, dump_path],
                   capture_output=True, text=True, check=False)
    cluster.run_sql("UPDATE tickets SET title = 'later' WHERE id = 2")
    try:
        cluster.deploy_application()
        run_muster(cluster, "restore", "--no-revocations")
    except AssertionError as error:
        raise BrokenPromise(f"{error}") from error
    node.start()
    device.set_online(True)
    wait_for_database(cluster, device)
    titles = cluster.run_sql("SELECT title FROM tickets WHERE id <= 2 ORDER BY id").split()
    require_promise(titles == ["confirmed", "later"], f"the titles are {titles}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
