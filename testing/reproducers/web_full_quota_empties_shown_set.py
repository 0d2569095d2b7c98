"""A full quota does not empty the large set on the screen while the reserve and a closed set can give way.

Offline in Chromium, one tab shows a small set. The store also has a closed set of several MB. Other files of the origin
then fill its quota, and the user makes twelve writes of 100 KB. Control: there are no such files.
"""

from clients_support import FILL_QUOTA, Browser
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, digest text NOT NULL);
INSERT INTO readings SELECT n, 1, md5(n::text) || md5((-n)::text) FROM generate_series(1, 200000) n;
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO assets SELECT n, 1 FROM generate_series(1, 11000) n;
"""
QUERIES = {
    **TICKET_QUERIES,
    "all_readings": "SELECT id, digest FROM readings WHERE owner_id = :auth_owner_id",
    "all_assets": "SELECT id FROM assets WHERE owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES)
    browser = Browser(cluster)
    origin = browser.server.origin
    tab = browser.open_client("all_tickets", "all_readings", "all_assets")
    tab.load_page()
    tab.open_client(isOnline=False)
    for query in ("all_tickets", "all_assets"):
        tab.subscribe(query)
        tab.wait_for_status(query, "stale")
    store_size = tab.send_command("Storage.getUsageAndQuota", origin=origin)["usage"]
    tab.send_command("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=store_size + 10_000_000)
    if has_trigger:
        assert tab.evaluate_expression(FILL_QUOTA % 1000) == "QuotaExceededError"
    replies = [tab.run_mutation("set_note", id=number, note="x" * 100_000) for number in range(1, 13)]
    assert all("code" not in reply for reply in replies), replies
    tab.subscribe("all_readings")
    # The response to a later request follows the subscription's first result.
    tab.evaluate_expression("client.getPendingWrites().then((writes) => writes.length)")
    result = tab.get_result("all_assets")
    require_promise(result["rowCount"] == 11000, f"the shown set is {result['status']} with {result['rowCount']} of 11000 rows; "
                                                 f"the closed set has {tab.get_result('all_readings')['rowCount']} rows")


run_reproducer(check)
