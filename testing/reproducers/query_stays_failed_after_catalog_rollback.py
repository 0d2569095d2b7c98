"""After a deployment that removed a query is rolled back, a connected device without a bundled catalog must recover.

Control: the device reconnects after the rollback.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, require_promise, run_reproducer, wait_until
from operator_support import run_muster


def check(cluster, has_trigger):
    cluster.start()
    device, reconnected = devices = [cluster.open_device("all_tickets") for _ in range(2)]
    queries = {"next_tickets": TICKET_QUERIES["next_tickets"]}
    run_muster(cluster, "deploy", cluster.write_application(queries, TICKET_MUTATIONS), "--retire-old")
    device.wait_for_status("all_tickets", "error")
    reconnected.wait_for_status("all_tickets", "error")
    reconnected.set_online(False)
    reconnected.set_online(True)
    wait_until(lambda: reconnected.get_status()["connection"] == "connected", "the device has reconnected")
    reconnected.wait_for_commits()
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    cluster.run_sql("DELETE FROM tickets WHERE id = 1")
    if not has_trigger:
        cluster.wait_for_nodes()
        for own in devices:
            own.set_online(False)
            own.set_online(True)
    deadline = time.monotonic() + 90
    while any(own.find_difference("all_tickets") for own in devices) and time.monotonic() < deadline:
        time.sleep(0.5)
    difference = device.find_difference("all_tickets") or reconnected.find_difference("all_tickets")
    require_promise(not difference, f"90 s after the rollback: {difference}")


run_reproducer(check)
