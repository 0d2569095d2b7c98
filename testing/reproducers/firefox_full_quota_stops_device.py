"""In Firefox, lists and writes must continue when a large set exceeds the origin's quota.

Control: the quota is 200 MB instead of 10 MB.
"""

import time

from clients_support import poll_until
from firefox_support import Firefox, FirefoxTab
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, digest text NOT NULL);
INSERT INTO readings SELECT n, 1, md5(n::text) || md5((-n)::text) FROM generate_series(1, 400000) n;
CREATE INDEX ON readings (owner_id);
"""
QUERIES = {**TICKET_QUERIES, "all_readings": "SELECT id, digest FROM readings WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES)
    tab = FirefoxTab(Firefox(cluster, {"dom.quotaManager.temporaryStorage.fixedLimit": 10_240 if has_trigger else 204_800}))
    tab.open_client()
    tab.subscribe("next_tickets")
    tab.wait_for_status("next_tickets", "current")
    tab.subscribe("all_readings")
    assert poll_until(lambda: tab.get_result("all_readings")["status"] != "loading" or tab.get_status()["lastError"], 60)
    time.sleep(3)
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    replies = [tab.run_mutation("add_quantity", id=50, amount=1) for _ in range(10)]
    failures = [reply for reply in replies if "code" in reply]

    def list_ids():
        return [row["id"] for row in tab.get_result("next_tickets")["rows"]]
    poll_until(lambda: 1 not in list_ids(), 30)
    status = tab.get_status()
    require_promise(not failures and 1 not in list_ids(),
                    f"{len(failures)} of 10 writes fail with {failures[:1]}; after 30 s the list is {tab.get_result('next_tickets')['status']} "
                    f"with the ids {list_ids()}, of which 1 is reassigned; connection is {status['connection']}, lastError {status['lastError']!r}")


run_reproducer(check)
