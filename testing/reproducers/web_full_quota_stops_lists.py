"""When other files of the origin fill Chromium's quota, a new list gets its space from the store's reserve.

Control: the other files leave 8 MB free.
"""

from clients_support import FILL_QUOTA, Browser, poll_until
from harness import require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    cluster.start()
    cluster.run_sql("UPDATE tickets SET note = repeat('x', 5000)")
    browser = Browser(cluster)
    tab = browser.open_client("next_tickets")

    def get_store_size():
        return tab.send_command("Storage.getUsageAndQuota", origin=browser.server.origin)["usage"]

    wait_until(lambda: get_store_size() > 5_800_000, "the store has its receipts and its reserve")
    # Chromium grants an open file more space than it has asked for.
    tab.load_page()
    tab.open_client()
    tab.send_command("Storage.overrideQuotaForOrigin", origin=browser.server.origin, quotaSize=get_store_size() + 10_000_000)
    error_name = tab.evaluate_expression(FILL_QUOTA % (1000 if has_trigger else 10))
    assert error_name == ("QuotaExceededError" if has_trigger else None), error_name
    tab.subscribe("all_tickets")
    is_current = poll_until(lambda: (tab.get_result("all_tickets") or {}).get("status") == "current", 30)
    require_promise(is_current, "the list is not current after 30 s")


run_reproducer(check)
