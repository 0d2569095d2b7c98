"""MU1: a SECURITY DEFINER trigger writes the rows that its owner's policies allow, as in psql.

Its handler would hide an error, and lose the history row of a confirmed write. `--without-handler` leaves that out.
Control: the function has `SET row_security = on`.
"""

import sys

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, poll_until, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE ROLE auditor;
CREATE TABLE history (ticket_id bigint NOT NULL, title text NOT NULL);
ALTER TABLE history ENABLE ROW LEVEL SECURITY;
CREATE POLICY append_only ON history FOR INSERT TO auditor WITH CHECK (true);
GRANT INSERT ON history TO auditor;
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER {setting} AS $$ BEGIN
    INSERT INTO public.history VALUES (NEW.id, NEW.title);
    RETURN NULL;
    {handler}
END $$;
ALTER FUNCTION record_history() OWNER TO auditor;
CREATE TRIGGER record_history AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION record_history();
"""
HANDLER = "EXCEPTION WHEN OTHERS THEN RAISE WARNING 'no history: %', SQLERRM; RETURN NULL;"


def check(cluster, has_trigger):
    schema = SCHEMA.format(setting="" if has_trigger else "SET row_security = on", handler="" if "--without-handler" in sys.argv else HANDLER)
    cluster.start(schema, TICKET_QUERIES, TICKET_MUTATIONS)
    cluster.run_sql("UPDATE tickets SET title = 'from psql' WHERE id = 1")
    device = cluster.open_device("all_tickets")
    device.run_mutation("rename_ticket", id=2, title="from the device")
    is_decided = poll_until(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S)
    require_promise(is_decided, f"the write waits after {SETTLE_TIMEOUT_S} s: {device.get_status()['blocked_write']}")
    device.assert_no_rejection()
    titles = cluster.run_sql("SELECT title FROM history ORDER BY ticket_id").splitlines()
    require_promise(titles == ["from psql", "from the device"], f"the device's write is confirmed, and the history has only {titles}")


run_reproducer(check)
