"""In a database whose default isolation is SERIALIZABLE, a device's booking and a concurrent one do not both pass a trigger that takes no
lock.

Control: the second booking comes from psql.
"""

from contextlib import suppress

from database_support import require_verdicts, try_deploy
from harness import require_promise, run_reproducer

SCHEMA = """
ALTER DATABASE postgres SET default_transaction_isolation = 'serializable';
CREATE TABLE bookings (id bigint PRIMARY KEY, owner_id int NOT NULL, slot int NOT NULL);
CREATE FUNCTION check_slot() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN IF EXISTS (SELECT FROM bookings WHERE slot = NEW.slot) THEN RAISE 'the slot is taken'; END IF; RETURN NEW; END $$;
CREATE TRIGGER check_slot BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION check_slot();
"""
QUERIES = {"all_bookings": "SELECT id, slot FROM bookings WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"book_slot": "INSERT INTO bookings (id, owner_id, slot) VALUES (:id, :auth_owner_id, :slot)"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if refusal := try_deploy(cluster, QUERIES, MUTATIONS):
        return refusal
    cluster.start_node()
    device = cluster.open_device("all_bookings")
    office = cluster.database.open_session()
    office.run_sql("BEGIN; INSERT INTO bookings VALUES (1, 2, 7)")
    if has_trigger:
        device.run_mutation("book_slot", id=2, slot=7)
        require_verdicts(device)
    else:
        cluster.run_sql("INSERT INTO bookings VALUES (2, 1, 7)")
    with suppress(AssertionError):
        office.run_sql("COMMIT")
    booking_count = int(cluster.run_sql("SELECT count(*) FROM bookings"))
    require_promise(booking_count == 1, f"the slot has {booking_count} committed bookings")


run_reproducer(check)
