"""WR11: under changed claims, a write applies if both claim sets write the same values. "A promotion rejects nothing" (writes.md).

A device logs 40 visits offline, and a trigger counts them in the depot's row. Its next token has another `session_id`, which no SQL
reads. Meanwhile the office updates the text of that depot's row, in transactions of 5 ms. Each trial is rolled back, which releases
its row locks, and the next trial has a new READ COMMITTED snapshot. It sees the office's newer text, the node takes that for an
effect of the claims, and the user's visits are rejected as `claims_changed`.

Cause: `muster.compare_claims` in crates/postgres/src/procedures/claims.sql compares whole rows of trials that have different snapshots.
Control: the office writes in the same way, and the claims do not change.
"""

import threading

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE depots (id int PRIMARY KEY, visit_count int NOT NULL DEFAULT 0, last_dispatch text);
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO depots VALUES (1);
CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE depots SET visit_count = visit_count + 1 WHERE id = 1; PERFORM pg_sleep(0.02); RETURN NULL; END $$;
CREATE TRIGGER count_visit AFTER INSERT ON visits FOR EACH ROW EXECUTE FUNCTION count_visit();
"""
QUERIES = {"visits": "SELECT id FROM visits WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_visit": "INSERT INTO visits (id, owner_id) VALUES (:id, :auth_owner_id)"}
WRITE_COUNT = 40


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("visits", token=cluster.create_token(1, extra_claims=("--claim", "session_id=first")))
    device.set_online(False)
    for visit_id in range(WRITE_COUNT):
        device.run_mutation("log_visit", id=visit_id)
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=("--claim", f"session_id={'second' if has_trigger else 'first'}")))
    session, stop_event = cluster.database.open_session(), threading.Event()

    def write_dispatches():
        number = 0
        while not stop_event.wait(0.005):
            number += 1
            session.run_sql(f"BEGIN; UPDATE depots SET last_dispatch = 'job {number}'; SELECT pg_sleep(0.005); COMMIT")
    writer = threading.Thread(target=write_dispatches, daemon=True)
    writer.start()
    device.set_online(True)
    try:
        device.wait_until_settled()
    finally:
        stop_event.set()
        writer.join()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(not codes, f"{len(codes)} of {WRITE_COUNT} valid writes were rejected as {set(codes)}")


run_reproducer(check, known_failure="valid writes were rejected")
