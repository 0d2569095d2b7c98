"""When other files of the origin fill its quota, the web SDK must delete downloaded data before it refuses a write.

The store has an unsubscribed large set of several MB, and its reserve file. Control: the other files leave 8 MB free.
"""

import time

from clients_support import FILL_QUOTA, Browser
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, digest text NOT NULL);
INSERT INTO readings SELECT n, 1, md5(n::text) || md5((-n)::text) FROM generate_series(1, 150000) n;
CREATE INDEX ON readings (owner_id);
"""
QUERIES = {**TICKET_QUERIES, "all_readings": "SELECT id, digest FROM readings WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES)
    browser = Browser(cluster)
    origin = browser.server.origin
    tab = browser.open_client("all_tickets", "all_readings")
    time.sleep(2)
    tab.load_page()
    tab.open_client(isOnline=False)
    tab.subscribe("all_tickets")
    tab.wait_for_status("all_tickets", "stale")
    store_size = tab.send_command("Storage.getUsageAndQuota", origin=origin)["usage"]
    tab.send_command("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=store_size + 10_000_000)
    error_name = tab.evaluate_expression(FILL_QUOTA % (1000 if has_trigger else 10))
    assert error_name == ("QuotaExceededError" if has_trigger else None), error_name

    replies = [tab.run_mutation("add_quantity", id=1, amount=1) for _ in range(5)]
    failures = [reply for reply in replies if "code" in reply]
    require_promise(not failures, f"{len(failures)} of 5 small writes fail with {failures[:1]}, "
                                  f"although the store keeps {store_size / 1e6:.0f} MB of downloaded data and reserve")

    if has_trigger:
        saved_count = 0
        while "code" not in (reply := tab.run_mutation("rename_ticket", id=1, title="x" * 200_000)):
            saved_count += 1
        tab.subscribe("all_readings")
        # The response to a later request follows the subscription's first result.
        pending_count = len(tab.evaluate_expression("client.getPendingWrites().then((writes) => writes.map(() => 0))"))
        row_count = tab.get_result("all_readings")["rowCount"]
        require_promise(reply["code"] == "store_full" and row_count == 0 and pending_count == 5 + saved_count,
                        f"after {saved_count} large writes, one fails with {reply}; {pending_count} are pending, "
                        f"and the unsubscribed set still has {row_count} rows")


run_reproducer(check)
