"""When the leading tab closes, another tab's derived list over a large set must keep its rows.

Control: a tab that does not lead closes.
"""

import time

from clients_support import Browser
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL, wear int NOT NULL, serial_number text NOT NULL);
INSERT INTO assets SELECT n, 1, n % 9973, md5(n::text) FROM generate_series(1, 200000) n;
CREATE INDEX ON assets (owner_id);
"""
QUERIES = {**TICKET_QUERIES, "my_assets": "SELECT id, wear, serial_number FROM assets WHERE owner_id = :auth_owner_id",
           "worn_assets": "SELECT id, wear FROM my_assets ORDER BY wear DESC, id LIMIT 20"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES)
    browser = Browser(cluster)
    leader, tab, follower = browser.open_client(), browser.open_client("worn_assets"), browser.open_client()
    tab.evaluate_expression("void client.subscribe(muster.defineQuery('worn_assets'), {}, ({ status, rows }) => "
                            "(window.shown ??= []).push([status, rows.length, Math.round(performance.now())]))")
    (leader if has_trigger else follower).close()
    time.sleep(3)
    tab.wait_for_status("worn_assets", "current")
    shown = tab.evaluate_expression("shown")
    require_promise(all(row_count == 20 for _, row_count, _ in shown), f"the status, row count and time in ms of each result: {shown}")


run_reproducer(check)
