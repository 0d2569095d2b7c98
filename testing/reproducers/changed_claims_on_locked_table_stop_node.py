"""Regression test: writes that wait for a locked table under refreshed tokens do not disconnect the users of other tables.

No SQL reads `request.jwt.claims`. The refreshed tokens differ in `session_id`.
Control: they have the same `session_id`.
"""

import time

from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

LOCK_DURATION_S = 30
WRITER_COUNT = 6
SCHEMA = TICKET_SCHEMA + "CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, value int DEFAULT 0)"
MUTATIONS = {"add_reading": "INSERT INTO readings (id, owner_id) VALUES (:id, :auth_owner_id)"}


def check(cluster, has_trigger):
    def create_token(owner_id, session_id):
        return cluster.create_token(owner_id, extra_claims=("--claim", f"session_id={session_id}"))

    cluster.start(SCHEMA, TICKET_QUERIES, MUTATIONS)
    reader = cluster.open_device("all_tickets")
    writers = [cluster.open_device("all_tickets", owner_id=owner_id, token=create_token(owner_id, "first"))
               for owner_id in range(2, 2 + WRITER_COUNT)]
    start_index = len(reader.events)
    session = cluster.database.open_session()
    session.run_sql("BEGIN; ALTER TABLE readings ADD note text")
    for writer in writers:
        writer.set_online(False)
        writer.run_mutation("add_reading", id=writer.owner_id)
        writer.send_request("set_token", token=create_token(writer.owner_id, "second" if has_trigger else "first"))
        writer.set_online(True)
    deadline = time.monotonic() + LOCK_DURATION_S
    while time.monotonic() < deadline:
        require_promise(not any(event["event"] == "connection" for event in reader.events[start_index:]),
                        f"a user of another table was disconnected: {reader.get_status()['last_error']}")
        time.sleep(0.2)
    wait_until(lambda: all(writer.get_status()["blocked_write"] for writer in writers), "each write says why it waits")
    session.run_sql("COMMIT")
    for writer in writers:
        writer.wait_until_settled()
        writer.assert_no_rejection()


run_reproducer(check)
