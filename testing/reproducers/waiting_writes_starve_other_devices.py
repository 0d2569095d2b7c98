"""The waiting writes of some devices do not block another device's unrelated write.

An application transaction holds row locks. 30 devices reconnect, each with one offline write to a locked row of its
own. Another device then makes a write to an unlocked table, whose statement takes 0.3 s.
Control: the 30 devices make the same writes while they are connected.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until
from stress_support import poll_until

DEVICE_COUNT = 30
TIMEOUT_S = 45
SCHEMA = TICKET_SCHEMA + f"""
INSERT INTO tickets SELECT n, n, now(), 'locked' FROM generate_series(100, 99 + {DEVICE_COUNT}) n;
CREATE TABLE reports (id bigint PRIMARY KEY, owner_id int NOT NULL);
CREATE FUNCTION compute_totals() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE end_time timestamptz := clock_timestamp() + interval '0.3 s';
BEGIN WHILE clock_timestamp() < end_time LOOP END LOOP; RETURN NEW; END $$;
CREATE TRIGGER compute_totals BEFORE INSERT ON reports FOR EACH ROW EXECUTE FUNCTION compute_totals();
"""
MUTATIONS = {**TICKET_MUTATIONS, "create_report": "INSERT INTO reports (id, owner_id) VALUES (:id, :auth_owner_id)"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, MUTATIONS)
    cluster.start_node(partition_count=2, has_proxy=False)
    device = cluster.open_device("next_tickets")
    waiting_devices = [cluster.open_device("next_tickets", owner_id=100 + index) for index in range(DEVICE_COUNT)]
    session = cluster.database.open_session()
    session.run_sql("BEGIN; UPDATE tickets SET quantity = 1 WHERE id >= 100")
    for other in waiting_devices:
        other.set_online(not has_trigger)
        other.run_mutation("rename_ticket", id=other.owner_id, title="renamed")
        other.set_online(True)
    time.sleep(5)
    device.run_mutation("create_report", id=1)
    start_time = time.monotonic()
    is_applied = poll_until(lambda: not device.get_status()["pending_write_count"], TIMEOUT_S)
    elapsed_s, status = time.monotonic() - start_time, device.get_status()
    unreported_count = sum(not other.get_status().get("blocked_write") for other in waiting_devices)
    session.run_sql("COMMIT")
    wait_until(lambda: cluster.run_sql("SELECT count(*) FROM reports") == "1", "the write is applied after the locks end")
    require_promise(is_applied, f"a write to an unlocked table was pending for {TIMEOUT_S} s (connection {status['connection']}, "
                    f"blocked_write {status.get('blocked_write')}), and was applied only when the other devices' row locks ended; "
                    f"{unreported_count} of {DEVICE_COUNT} waiting devices never got a blocked_write")
    return f"applied after {elapsed_s:.1f} s"


run_reproducer(check)
