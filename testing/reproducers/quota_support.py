"""A new list in Chromium, after other files of the origin have filled the quota."""

from clients_support import FILL_QUOTA, Browser, poll_until
from harness import require_promise, wait_until


def check_new_list(cluster, has_trigger, note_size):
    """Opens a list of 60 rows with `note_size` bytes each. Without `has_trigger`, 8 MB of the quota stay free."""
    cluster.start()
    cluster.run_sql(f"UPDATE tickets SET note = repeat('x', {note_size})")
    browser = Browser(cluster)
    tab = browser.open_client("next_tickets")

    def get_store_size():
        return tab.send_command("Storage.getUsageAndQuota", origin=browser.server.origin)["usage"]

    wait_until(lambda: get_store_size() > 9_700_000, "the store has its receipts and its reserve")
    # Chromium grants an open file more space than it has asked for.
    tab.load_page()
    tab.open_client()
    tab.send_command("Storage.overrideQuotaForOrigin", origin=browser.server.origin, quotaSize=get_store_size() + 10_000_000)
    error_name = tab.evaluate_expression(FILL_QUOTA % (1000 if has_trigger else 10))
    assert error_name == ("QuotaExceededError" if has_trigger else None), error_name
    tab.subscribe("all_tickets")
    is_current = poll_until(lambda: (tab.get_result("all_tickets") or {}).get("status") == "current", 30)
    require_promise(is_current, "the list is not current after 30 s")
