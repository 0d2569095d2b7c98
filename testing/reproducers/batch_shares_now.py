"""Each write of a backlog has its own now(), so their order is kept and none is rejected or dropped as a duplicate.

A device logs three statuses, readings and samples into tables whose time column has DEFAULT now().
Control: the device is online during the same writes.
"""

import time

from harness import OWN_ROW, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE statuses (id uuid PRIMARY KEY, ticket_id bigint NOT NULL REFERENCES tickets, value text NOT NULL,
                       taken_at timestamptz NOT NULL DEFAULT now());
CREATE INDEX ON statuses (ticket_id);
CREATE TABLE readings (LIKE statuses INCLUDING ALL, UNIQUE (ticket_id, taken_at));
CREATE TABLE samples (LIKE readings INCLUDING ALL);
"""
QUERIES = {"latest_status": """SELECT s.id, s.value, s.taken_at FROM statuses s JOIN tickets t ON t.id = s.ticket_id
                               WHERE t.owner_id = :auth_owner_id ORDER BY s.taken_at DESC, s.id LIMIT 1"""}
MUTATIONS = {f"add_to_{table}": f"INSERT INTO {table} (id, ticket_id, value) SELECT :row_id, id, :value FROM tickets {OWN_ROW} {clause}"
             for table, clause in [("statuses", ""), ("readings", ""), ("samples", "ON CONFLICT DO NOTHING")]}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("latest_status")
    device.set_online(not has_trigger)
    for index, value in enumerate(["started", "paused", "closed"]):
        for mutation in MUTATIONS:
            device.run_mutation(mutation, id=1, row_id=f"{index:032x}", value=value)
        time.sleep(0.3)
        if not has_trigger:
            device.wait_until_settled()
    device.set_online(True)
    device.wait_until_settled()
    actual = {"latest_status": device.get_rows("latest_status")[0]["value"],
              "rejection_codes": [rejection["code"] for rejection in device.get_rejections()],
              "reading_count": int(cluster.run_sql("SELECT count(*) FROM readings")),
              "sample_count": int(cluster.run_sql("SELECT count(*) FROM samples"))}
    expected = {"latest_status": "closed", "rejection_codes": [], "reading_count": 3, "sample_count": 3}
    require_promise(actual == expected, f"got {actual}; expected {expected}")


run_reproducer(check)
