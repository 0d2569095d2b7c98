"""Regression test: pending writes under refreshed tokens neither hang nor disconnect other users, in a schema of 200 tables.

Each table has two cascading foreign keys and an audit trigger that reads `sub` from `request.jwt.claims`. The refreshed
token differs in `session_id`, which no SQL reads.
Control: the refreshed token has the same `session_id`.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

TABLE_COUNT = 200
WRITER_COUNT = 5
SCHEMA = TICKET_SCHEMA + """
CREATE TABLE organizations (id int PRIMARY KEY);
CREATE TABLE users (id int PRIMARY KEY, subject text UNIQUE, organization_id int REFERENCES organizations ON DELETE CASCADE);
CREATE TABLE audit_log (user_id int, table_name text);
CREATE FUNCTION write_audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO audit_log SELECT id, TG_TABLE_NAME FROM users
    WHERE subject = nullif(current_setting('request.jwt.claims', true), '')::jsonb ->> 'sub';
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION write_audit_row();
""" + "".join(f"""
CREATE TABLE records_{number} (
    id bigserial PRIMARY KEY, created_at timestamptz DEFAULT now(), name text CHECK (name <> ''),
    user_id int REFERENCES users ON DELETE CASCADE, parent_id bigint REFERENCES records_{number // 2} ON DELETE CASCADE);
CREATE TRIGGER audit AFTER UPDATE ON records_{number} FOR EACH ROW EXECUTE FUNCTION write_audit_row();
""" for number in range(TABLE_COUNT))


def check(cluster, has_trigger):
    def create_token(session_id):
        return cluster.create_token(1, extra_claims=("--claim", f"session_id={session_id}"))

    node = cluster.start(SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    writers = [cluster.open_device("all_tickets", token=create_token("first")) for _ in range(WRITER_COUNT)]
    reader = cluster.open_device("all_tickets", owner_id=2)
    start_index = len(reader.events)
    for ticket_id, writer in enumerate(writers, 1):
        writer.set_online(False)
        writer.run_mutation("rename_ticket", id=ticket_id, title="renamed")
        writer.send_request("set_token", token=create_token("second" if has_trigger else "first"))
        writer.set_online(True)
    deadline, was_unready = time.monotonic() + 45, False
    while (pending_count := sum(writer.get_status()["pending_write_count"] for writer in writers)) and time.monotonic() < deadline:
        was_unready |= not node.is_ready()
        time.sleep(0.1)
    connections = [event["connection"] for event in reader.events[start_index:] if event["event"] == "connection"]
    require_promise(not pending_count and not connections,
                    f"after 45 s, {pending_count} writes are pending with blocked_write {writers[0].get_status()['blocked_write']}; "
                    f"the node failed /ready: {was_unready}; another user's connection events: {connections[:4]}")
    for writer in writers:
        writer.assert_no_rejection()


run_reproducer(check)
