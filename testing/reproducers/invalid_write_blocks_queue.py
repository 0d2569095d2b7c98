"""Regression test: a write whose own value is invalid waits for ever, in three forms.

`add_line` exceeds a CHECK on a total that a trigger maintains, in a table that the mutation also updates. `import_event` has a
NULL for a column that was always NOT NULL. `import_status` has a label that only another enum has.

Control: the values are valid.
"""

from contextlib import suppress

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + """
CREATE TYPE ticket_status AS ENUM ('open', 'done');
CREATE TYPE invoice_status AS ENUM ('paid', 'cancelled');
ALTER TABLE tickets ADD CHECK (quantity <= 10), ADD status ticket_status;
CREATE TABLE lines (id int PRIMARY KEY, ticket_id bigint REFERENCES tickets, amount int);
CREATE FUNCTION add_to_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE tickets SET quantity = quantity + NEW.amount WHERE id = NEW.ticket_id; RETURN NULL; END $$;
CREATE TRIGGER add_to_total AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION add_to_total();
CREATE TABLE events (owner_id int NOT NULL, body text NOT NULL);
CREATE FUNCTION import_event(owner int, content jsonb) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO events AS e SELECT * FROM jsonb_populate_record(NULL::events, content || jsonb_build_object('owner_id', owner)); END $$;
"""
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
MUTATIONS = {
    "add_line": f"UPDATE tickets SET title = 'started' {OWN_ROW};\nINSERT INTO lines VALUES (:line_id, :id, :amount)",
    "import_event": "SELECT import_event(:auth_owner_id, :content)",
    "import_status": f"UPDATE tickets SET status = (CAST(:content AS jsonb) ->> 'status')::ticket_status {OWN_ROW}",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, mutations=MUTATIONS)
    devices = {name: cluster.open_device("next_tickets") for name in MUTATIONS}
    devices["add_line"].run_mutation("add_line", id=1, line_id=1, amount=11 if has_trigger else 1)
    devices["import_event"].run_mutation("import_event", content={"body": None if has_trigger else "text"})
    devices["import_status"].run_mutation("import_status", id=2, content={"status": "cancelled" if has_trigger else "done"})

    def list_pending_names():
        return [name for name, device in devices.items() if device.get_status()["pending_write_count"]]

    with suppress(AssertionError):
        wait_until(lambda: not list_pending_names(), "the verdicts")
    require_promise(not list_pending_names(), f"these writes have no verdict: {list_pending_names()}")


run_reproducer(check)
