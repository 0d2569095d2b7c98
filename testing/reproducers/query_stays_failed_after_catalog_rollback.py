"""After a deployment that removed a query is rolled back, a connected device without a bundled catalog must recover.

Control: the device reconnects after the rollback.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, require_promise, run_reproducer
from operator_support import run_muster


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    queries = {"next_tickets": TICKET_QUERIES["next_tickets"]}
    run_muster(cluster, "deploy", cluster.write_application(queries, TICKET_MUTATIONS), "--retire-old")
    device.wait_for_status("all_tickets", "error")
    time.sleep(2)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    cluster.run_sql("DELETE FROM tickets WHERE id = 1")
    if not has_trigger:
        time.sleep(3)
        device.set_online(False)
        device.set_online(True)
    deadline = time.monotonic() + 90
    while device.find_difference("all_tickets") and time.monotonic() < deadline:
        time.sleep(0.5)
    difference = device.find_difference("all_tickets")
    require_promise(not difference, f"90 s after the rollback: {difference}")


run_reproducer(check)
