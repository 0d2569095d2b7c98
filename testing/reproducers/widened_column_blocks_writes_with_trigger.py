"""Regression test: after a column is widened, writes to a table whose PL/pgSQL trigger reads that column wait until the node restarts.

The trigger's plan stays in the node's pooled session. The same statement succeeds in a new session.

Control: the migration widens a column that the trigger does not read.
"""

from contextlib import suppress

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + """
ALTER TABLE tickets ADD weight int;
CREATE TABLE history (ticket_id bigint, quantity bigint);
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO history VALUES (NEW.id, NEW.quantity); RETURN NULL; END $$;
CREATE TRIGGER record_history AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION record_history();
"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA)
    device = cluster.open_device("next_tickets")
    device.run_mutation("rename_ticket", id=1, title="before")
    device.wait_until_settled()
    cluster.run_sql(f"ALTER TABLE tickets ALTER {'quantity' if has_trigger else 'weight'} TYPE bigint")
    cluster.run_sql("UPDATE tickets SET title = 'new session' WHERE id = 2")
    device.run_mutation("rename_ticket", id=1, title="after")
    with suppress(AssertionError):
        wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the verdict")
    status = device.get_status()
    require_promise(status["pending_write_count"] == 0, f"the write still waits: {status['blocked_write']}")
    device.assert_no_rejection()


run_reproducer(check)
