"""Offline edits of one row are all applied although a history trigger's key includes now().

Control: the device makes the same writes online, and waits for each verdict.
"""

from database_support import require_verdicts
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE ticket_history (ticket_id bigint, changed_at timestamptz DEFAULT now(), old_row jsonb, PRIMARY KEY (ticket_id, changed_at));
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO ticket_history (ticket_id, old_row) VALUES (OLD.id, to_jsonb(OLD)); RETURN NULL; END $$;
CREATE TRIGGER record_history AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION record_history();
"""
WRITES = [("rename_ticket", {"title": "boiler"}), ("add_quantity", {"amount": 2}), ("set_note", {"note": "done"})]


def check(cluster, has_trigger):
    cluster.start(SCHEMA)
    device = cluster.open_device("all_tickets")
    device.set_online(not has_trigger)
    for mutation, arguments in WRITES:
        device.run_mutation(mutation, id=1, **arguments)
        if not has_trigger:
            require_verdicts(device)
    device.set_online(True)
    require_verdicts(device)
    row = cluster.run_sql("SELECT title, quantity, note FROM tickets WHERE id = 1")
    rejections = [(rejection["code"], rejection["reason"]) for rejection in device.get_rejections()]
    require_promise(row == "boiler|2|done", f"the row is {row}; expected boiler|2|done. Rejections: {rejections}")


run_reproducer(check)
