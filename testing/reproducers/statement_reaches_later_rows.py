#!/usr/bin/env python3
"""A pending statement on many rows also applies to the rows that arrive after it was made.

Offline, the device starts a timer with a server-generated key, makes a write that will wait for a row lock, and stops
its running timers. The office starts another timer meanwhile. No timer may be shown as running, or twice.

Control: no write waits.
"""

from harness import TICKET_MUTATIONS, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE timers (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner_id int NOT NULL, label text NOT NULL, minutes int);
"""
QUERIES = {
    "my_timers": "SELECT id, label, minutes FROM timers WHERE owner_id = :auth_owner_id ORDER BY label, id",
    "running_timers": "SELECT id, label FROM timers WHERE owner_id = :auth_owner_id AND minutes IS NULL",
    "stopped_timers": "SELECT id, label FROM timers WHERE owner_id = :auth_owner_id AND minutes > 0 ORDER BY label, id",
}
MUTATIONS = {
    **TICKET_MUTATIONS,
    "start_timer": "INSERT INTO timers (owner_id, label) VALUES (:auth_owner_id, :label)",
    "stop_timers": "UPDATE timers SET minutes = :minutes WHERE owner_id = :auth_owner_id AND minutes IS NULL",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("start_timer", label="device")
    device.run_mutation("rename_ticket", id=1, title="edited")
    device.run_mutation("stop_timers", minutes=5)
    cluster.run_sql("INSERT INTO timers (owner_id, label) VALUES (1, 'office')")
    wait_until(lambda: len(device.get_rows("stopped_timers")) == 1, "the writes are shown")
    start_index = len(device.events)
    session = cluster.database.open_session()
    session.run_sql(f"BEGIN; SELECT FROM tickets WHERE id = {1 if has_trigger else 2} FOR UPDATE")
    device.set_online(True)
    wait_until(lambda: device.last_results["my_timers"]["watermark"] >= 1, "the insert is confirmed")
    if has_trigger:
        rows = device.get_rows("my_timers")
        device.restart("--offline")
        require_promise(device.get_rows("my_timers") == rows, f"a restart changed {rows} to {device.get_rows('my_timers')}")
        device.set_online(True)
    session.run_sql("COMMIT")
    device.wait_until_settled()
    for query in QUERIES:
        for result in device.list_results(query, start_index):
            timers = [(row["label"], row.get("minutes", 5)) for row in result["rows"]]
            allowed = [[]] if query == "running_timers" else [[("device", 5)], [("device", 5), ("office", 5)]]
            require_promise(timers in allowed, f"{query} showed {result['rows']}")


run_reproducer(check)
