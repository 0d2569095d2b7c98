"""When writes fill the quota in Chromium, the lists of every tab stay.

Offline, one tab writes until `store_full`, while another shows a list. The second tab is busy for 0.5 s at a time, so its
subscriptions reach each new worker after the first tab's write. Control: the first tab also subscribes to that list.
"""

from clients_support import Browser
from harness import require_promise, run_reproducer

KEEP_BUSY = "window.busyTimer = setInterval(() => { for (const endMs = Date.now() + 500; Date.now() < endMs; ); }, 0)"


def check(cluster, has_trigger):
    cluster.start()
    browser = Browser(cluster)
    origin = browser.server.origin
    writer = browser.open_client("next_tickets", *([] if has_trigger else ["all_tickets"]))
    reader = browser.open_client("all_tickets")
    writer.evaluate_expression("client.setOnline(false)")
    store_size = writer.send_command("Storage.getUsageAndQuota", origin=origin)["usage"]
    writer.send_command("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=store_size + 3_000_000)
    reader.evaluate_expression(KEEP_BUSY)
    while "code" not in (reply := writer.run_mutation("set_note", id=50, note="x" * 200_000)):
        pass
    assert reply["code"] == "store_full", reply
    reader.evaluate_expression("clearInterval(busyTimer)")
    # The response to a later request follows the subscription's result.
    reader.evaluate_expression("client.getPendingWrites().then((writes) => writes.length)")
    result = reader.get_result("all_tickets")
    require_promise(result["rowCount"] == 60, f"the other tab's list is {result['status']} with {result['rowCount']} of 60 rows")


run_reproducer(check)
