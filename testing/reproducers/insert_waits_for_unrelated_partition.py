"""An insert with a generated key does not wait for a lock on another partition of its table.

Control: no partition is locked.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE events (id bigserial, owner_id int, label text, PRIMARY KEY (id, owner_id)) PARTITION BY LIST (owner_id);
CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2);
CREATE FUNCTION insert_event(text) RETURNS void LANGUAGE sql AS 'INSERT INTO events (owner_id, label) VALUES (1, $1)'"""
MUTATIONS = {
    "add_event": "INSERT INTO events (owner_id, label) VALUES (:auth_owner_id, :label)",
    "call_function": "-- access: public\nSELECT insert_event(:label::text)",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {}, MUTATIONS, log_lock_waits="on", deadlock_timeout="1ms")
    device = cluster.open_device()
    partition_id = cluster.run_sql("SELECT 'events_2'::regclass::oid")
    if has_trigger:
        cluster.database.open_session().run_sql("BEGIN; LOCK events_2")
    for name in MUTATIONS:
        device.run_mutation(name, label="new")
        wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "a verdict or a wait")
        log = (cluster.database.directory / "server.log").read_text()
        require_promise(f"Lock on relation {partition_id} " not in log, f"{name} has waited for the other partition")
    assert cluster.run_sql("SELECT count(*) FROM events_1") == "2"


run_reproducer(check)
