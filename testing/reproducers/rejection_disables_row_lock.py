"""After an unrelated rejection, a write that has waited for a row lock sees the holder's commit. A trigger locks a slot and counts its
bookings, while the office books the last one.

Control: the earlier write is not rejected.
"""

import time

from database_support import push_backlog, require_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL DEFAULT 'open');
CREATE TABLE slots (id bigint PRIMARY KEY, capacity int NOT NULL);
CREATE TABLE bookings (id bigint PRIMARY KEY, owner_id int NOT NULL, slot_id bigint NOT NULL REFERENCES slots, remark text NOT NULL);
CREATE INDEX ON bookings (slot_id);
CREATE FUNCTION check_capacity() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    slot slots;
BEGIN
    SELECT * INTO slot FROM slots WHERE id = NEW.slot_id FOR UPDATE;
    IF (SELECT count(*) FROM bookings WHERE slot_id = slot.id) >= slot.capacity THEN RAISE 'the slot is full'; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER check_capacity BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION check_capacity();
INSERT INTO jobs (id, owner_id) VALUES (1, 1);
INSERT INTO slots SELECT n, 1 FROM generate_series(1, 3) n;
"""
QUERIES = {"all_bookings": "SELECT id, slot_id FROM bookings WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "start_job": "UPDATE jobs SET status = 'started' WHERE id = :id AND owner_id = :auth_owner_id",
    "book_slot": """-- unrestricted: bookings.slot_id
INSERT INTO bookings (id, owner_id, slot_id, remark) VALUES (:id, :auth_owner_id, :slot_id, :remark)""",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_bookings")
    office, monitor = cluster.database.open_session(), cluster.database.open_session()
    if has_trigger:
        cluster.run_sql("UPDATE jobs SET owner_id = 2")
    for slot_id in (1, 2, 3):
        office.run_sql(f"BEGIN; INSERT INTO bookings VALUES ({100 + slot_id}, 2, {slot_id}, 'office')")
        push_backlog(device, ("start_job", {"id": 1}), ("book_slot", {"id": slot_id, "slot_id": slot_id, "remark": "boiler service"}))
        deadline = time.monotonic() + 30
        while monitor.run_sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" and device.get_status()["pending_write_count"]:
            assert time.monotonic() < deadline, "no push waits for the slot"
        office.run_sql("COMMIT")
        require_verdicts(device)
        booking_count = int(cluster.run_sql(f"SELECT count(*) FROM bookings WHERE slot_id = {slot_id}"))
        require_promise(booking_count == 1, f"the booking was confirmed, and slot {slot_id} has {booking_count} bookings with a capacity of 1")


run_reproducer(check)
