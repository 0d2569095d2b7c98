#!/usr/bin/env python3
"""A page has its own size again when a write with a predicted sort value is confirmed.

While that write is pending, the page's last row is marked, because the written row may push it out.

Control: the device supplies the sort value.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, created_at timestamptz NOT NULL);
INSERT INTO notes SELECT n, 1, '2020-01-01'::timestamptz + n * interval '1 day' FROM generate_series(1, 6) AS n"""
QUERIES = {"note_page": "SELECT id, created_at FROM notes WHERE owner_id = :auth_owner_id "
                        "ORDER BY created_at DESC, id LIMIT :count"}


def check(cluster, has_trigger):
    time_sql = "now()" if has_trigger else "'2021-01-01T00:00:00Z'"
    cluster.start(SCHEMA, QUERIES, {"add_note": f"INSERT INTO notes VALUES (:id, :auth_owner_id, {time_sql})"})
    device = cluster.open_device()
    device.subscribe("note_page", count=3)
    device.wait_for_status("note_page", "current")
    device.set_online(False)
    device.run_mutation("add_note", id=7)
    device.set_online(True)
    wait_until(lambda: device.last_results["note_page"]["watermark"] == 1, "the write is confirmed")
    result = device.last_results["note_page"]
    require_promise(device.get_ids("note_page") == [7, 6, 5] and not result["is_awaiting_confirmation"], f"the page is {result}")


run_reproducer(check)
