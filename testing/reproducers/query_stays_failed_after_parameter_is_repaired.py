"""A query that lacks a claim or an argument recovers on a connected device when a deployment repairs it.

Control: the device reconnects after each repair.
"""

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, require_promise, run_reproducer, wait_until
from operator_support import run_muster
from stress_support import poll_until

# Each pair has a condition that fails the query, and the one that replaces it.
CONDITIONS = [
    (" AND quantity <= :auth_missing", ""),
    (" AND quantity <= :missing", ""),
    (" AND quantity <= :auth_misspelled", " AND quantity <= :auth_level"),
]


def check(cluster, has_trigger):
    def deploy_condition(condition):
        queries = {**TICKET_QUERIES, "all_tickets": TICKET_QUERIES["all_tickets"].replace(" ORDER", f"{condition} ORDER")}
        run_muster(cluster, "deploy", cluster.write_application(queries, TICKET_MUTATIONS), "--keep-old")

    def has_status_after_reconnect(status):
        device.set_online(False)
        device.set_online(True)
        return poll_until(lambda: device.last_results["all_tickets"]["status"] == status, 3)

    cluster.start()
    device = cluster.open_device("all_tickets", token=cluster.create_token(1, extra_claims=["--claim", "level=5"]))
    for failing_condition, condition in CONDITIONS:
        deploy_condition(failing_condition)
        wait_until(lambda: has_status_after_reconnect("error"), "the device has the failing catalog", 120)
        deploy_condition(condition)
        if not has_trigger:
            wait_until(lambda: has_status_after_reconnect("current"), "the device has the repaired catalog", 120)
        require_promise(poll_until(lambda: not device.find_difference("all_tickets"), SETTLE_TIMEOUT_S),
                        f"{SETTLE_TIMEOUT_S} s after the repair of{failing_condition}: {device.find_difference('all_tickets')}")


run_reproducer(check)
