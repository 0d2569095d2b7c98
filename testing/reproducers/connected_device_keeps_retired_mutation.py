"""After `muster deploy --retire-old` changes only a mutation, a connected device without a bundled catalog must get the new version.

Control: the device reconnects after the deployment.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, require_promise, run_reproducer
from operator_support import list_rejection_codes, run_muster, wait_for_verdicts


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    mutations = {**TICKET_MUTATIONS, "rename_ticket": TICKET_MUTATIONS["rename_ticket"] + " AND quantity >= 0"}
    run_muster(cluster, "deploy", cluster.write_application(TICKET_QUERIES, mutations), "--retire-old")
    time.sleep(4)
    if not has_trigger:
        device.set_online(False)
        device.set_online(True)
    for number in range(3):
        time.sleep(10)
        device.run_mutation("rename_ticket", id=1, title=f"title {number}")
        wait_for_verdicts(device)
    codes = list_rejection_codes(device)
    require_promise(not codes, f"writes made 14 to 40 s after the deployment were rejected: {codes}")


run_reproducer(check)
