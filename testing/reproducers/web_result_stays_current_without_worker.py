"""A resumed tab must not show a reassigned row as `current`.

The tab is frozen, a row is reassigned, and the tab resumes on a network on which requests hang.
Control: the same network fault and reassignment without the freeze.
"""

import time

from clients_support import Browser
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    node = cluster.start()
    browser = Browser(cluster)
    tab = browser.open_client("all_tickets")
    tab.set_frozen(has_trigger)
    browser.server.is_stalled = node.proxy.is_downstream_paused = True
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    commit_time = time.monotonic()
    time.sleep(7)
    tab.set_frozen(False)
    time.sleep(10)
    result = tab.get_result("all_tickets")
    require_promise(result["status"] != "current" or result["rows"][0]["id"] != 1,
                    f"{time.monotonic() - commit_time:.0f} s after its reassignment, row 1 is shown with the status current, "
                    f"and connection is {tab.get_status()['connection']}")
    return f"({result['status']})"


run_reproducer(check)
