"""With a full quota in Chromium, connecting does not delete the large set on the screen while the reserve is unused.

There is no write, and the database does not change. Control: other files leave 8 MB of the quota free.
"""

from clients_support import FILL_QUOTA, Browser
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO assets SELECT n, 1 FROM generate_series(1, 11000) n;
"""
QUERIES = {**TICKET_QUERIES, "all_assets": "SELECT id FROM assets WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES)
    browser = Browser(cluster)
    origin = browser.server.origin
    tab = browser.open_client("next_tickets", "all_assets")
    tab.load_page()
    tab.open_client(isOnline=False)
    for query in ("next_tickets", "all_assets"):
        tab.subscribe(query)
        tab.wait_for_status(query, "stale")
    store_size = tab.send_command("Storage.getUsageAndQuota", origin=origin)["usage"]
    tab.send_command("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=store_size + 10_000_000)
    error_name = tab.evaluate_expression(FILL_QUOTA % (1000 if has_trigger else 10))
    assert error_name == ("QuotaExceededError" if has_trigger else None), error_name
    tab.call_function("client.setOnline", True)
    tab.wait_for_status("next_tickets", "current")
    result = tab.get_result("all_assets")
    require_promise(result["rowCount"] == 11000, f"the shown set has {result['rowCount']} of 11000 rows, and is {result['status']}")


run_reproducer(check)
