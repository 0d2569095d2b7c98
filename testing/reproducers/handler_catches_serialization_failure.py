"""After an unrelated rejection, a trigger with `EXCEPTION WHEN OTHERS` waits for the office's update of a total, and then adds to it.

Control: the earlier write is not rejected.
"""

import time

from database_support import list_rejection_codes, push_backlog, require_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL DEFAULT 'open');
CREATE TABLE totals (id int PRIMARY KEY, minutes int NOT NULL);
CREATE TABLE entries (id bigint PRIMARY KEY, owner_id int NOT NULL, minutes int NOT NULL);
CREATE FUNCTION add_to_total() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE totals SET minutes = minutes + NEW.minutes WHERE id = 1;
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN
    RAISE WARNING 'the total was not updated: %', SQLERRM;
    RETURN NULL;
END $$;
CREATE TRIGGER add_to_total AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_to_total();
INSERT INTO jobs (id, owner_id) VALUES (1, 1);
INSERT INTO totals VALUES (1, 0);
"""
QUERIES = {"all_entries": "SELECT id, minutes FROM entries WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "start_job": "UPDATE jobs SET status = 'started' WHERE id = :id AND owner_id = :auth_owner_id",
    "add_entry": "INSERT INTO entries (id, owner_id, minutes) VALUES (:id, :auth_owner_id, :minutes)",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_entries")
    office, monitor = cluster.database.open_session(), cluster.database.open_session()
    if has_trigger:
        cluster.run_sql("UPDATE jobs SET owner_id = 2")
    for entry_id in (1, 2, 3):
        office.run_sql(f"BEGIN; INSERT INTO entries VALUES ({100 + entry_id}, 2, 30)")
        push_backlog(device, ("start_job", {"id": 1}), ("add_entry", {"id": entry_id, "minutes": 45}))
        deadline = time.monotonic() + 30
        while monitor.run_sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" and device.get_status()["pending_write_count"]:
            assert time.monotonic() < deadline, "no push waits for the total"
        office.run_sql("COMMIT")
        require_verdicts(device)
        total, expected = cluster.run_sql("SELECT minutes, (SELECT sum(minutes) FROM entries) FROM totals").split("|")
        require_promise(total == expected, f"the entries have {expected} minutes and the total {total}; the rejections are {list_rejection_codes(device)}")


run_reproducer(check)
