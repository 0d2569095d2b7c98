"""An open web client must keep working if it has to start a worker while the device has no network.

The page is loaded and synced, and its files are served with `Cache-Control: no-cache`. The network fails. Then the
browser freezes and resumes the only tab, or (second case) the user closes the leading one of two tabs.
Control: the page's own server stays reachable, and only the node is unreachable.
"""

import time

from clients_support import Browser
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    node = cluster.start()
    browser = Browser(cluster)
    single_tab = browser.open_client("all_tickets", name="single")
    leader, follower = (browser.open_client("all_tickets", name="shared") for _ in range(2))
    node.stop()
    browser.server.is_reachable = not has_trigger
    for tab in (single_tab, follower):
        assert "mutationId" in tab.run_mutation("rename_ticket", id=1, title="first")

    single_tab.set_frozen(True)
    leader.close()
    time.sleep(1)
    single_tab.set_frozen(False)
    time.sleep(3)

    failures = []
    for event, tab in (("freeze and resume", single_tab), ("the leading tab closed", follower)):
        reply, result = tab.run_mutation("rename_ticket", id=2, title="second"), tab.get_result("all_tickets")
        if "mutationId" not in reply:
            failures.append(f"after {event}, mutate fails with {reply['code']} ({reply['message'][-60:]}), "
                            f"connection is {tab.get_status()['connection']} and the list is {result['status']}")
    require_promise(not failures, "; ".join(failures))


run_reproducer(check)
