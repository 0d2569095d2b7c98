#!/usr/bin/env python3
"""A statement without a key shows in a list that was closed at an older position, whichever list opens first.

Control: the list is closed at the position of the other one.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, kind text NOT NULL, quantity int NOT NULL, is_billable boolean NOT NULL);
CREATE INDEX ON lines (owner_id);
INSERT INTO lines VALUES (1, 1, 'labor', 1, true), (2, 1, 'part', 1, true);
"""
OWN_LINES = "FROM lines WHERE owner_id = :auth_owner_id ORDER BY id"
QUERIES = {"details": f"SELECT id, kind, is_billable {OWN_LINES}", "quantities": f"SELECT id, quantity {OWN_LINES}"}
MUTATIONS = {"waive_lines": "-- rows: any\nUPDATE lines SET is_billable = false WHERE owner_id = :auth_owner_id AND kind = :kind"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.unsubscribe("details")
    if has_trigger:
        cluster.run_sql("UPDATE lines SET quantity = 2 WHERE id = 2")
        device.wait_for_commits()
    device.set_online(False)
    device.run_mutation("waive_lines", kind="labor")
    histories = []
    for first, second in [("quantities", "details"), ("details", "quantities")]:
        for query in list(device.subscriptions):
            device.unsubscribe(query)
        device.restart("--offline")
        device.subscribe(first)
        device.subscribe(second)
        device.wait_until_idle()
        histories.append([row["is_billable"] for row in device.get_rows("details")])
    require_promise(histories == [[False, True]] * 2, f"the list has {histories[0]} if it opens last, and {histories[1]} if it opens first")


run_reproducer(check)
