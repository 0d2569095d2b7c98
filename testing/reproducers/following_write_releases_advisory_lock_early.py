"""MU1: a session-level advisory lock of a trigger lasts until its write has committed, as on a connection of its own.

The trigger takes `pg_advisory_lock` and numbers an invoice. A plain write follows it in the backlog, and waits for a row lock.
Meanwhile the office inserts an invoice, whose trigger must wait for the advisory lock and then read the device's number.
Control: the plain write precedes the invoice.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE invoices (id int PRIMARY KEY, owner_id int NOT NULL, number int);
CREATE FUNCTION number_invoice() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_lock(7);
    NEW.number := (SELECT coalesce(max(number), 0) + 1 FROM invoices);
    RETURN NEW;
END $$;
CREATE TRIGGER number_invoice BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION number_invoice();
"""
MUTATIONS = {"rename_ticket": TICKET_MUTATIONS["rename_ticket"], "add_invoice": "INSERT INTO invoices (id, owner_id) VALUES (:id, :auth_owner_id)"}
OFFICE_SQL = """
DO $$ BEGIN
    WHILE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted) LOOP PERFORM pg_sleep(0.001); END LOOP;
END $$;
INSERT INTO invoices VALUES (-{id}, 1); COMMIT; SELECT pg_advisory_unlock_all()"""
# A transaction that has taken 0.4 s waits for no further lock, so a slow attempt shows nothing.
ATTEMPT_COUNT = 4


def check(cluster, has_trigger):
    cluster.start(SCHEMA, TICKET_QUERIES, MUTATIONS)
    device, office = cluster.open_device("next_tickets"), cluster.database.open_session()
    for invoice_id in range(1, ATTEMPT_COUNT + 1):
        device.set_online(False)
        writes = [("add_invoice", {"id": invoice_id}), ("rename_ticket", {"id": 1, "title": f"invoice {invoice_id}"})]
        for name, arguments in writes if has_trigger else reversed(writes):
            device.run_mutation(name, **arguments)
        office.run_sql("BEGIN; UPDATE tickets SET note = 'office' WHERE id = 1")
        office.send_sql(OFFICE_SQL.format(id=invoice_id))
        device.set_online(True)
        office.read_output()
        device.wait_until_settled()
    device.assert_no_rejection()
    numbers = cluster.run_sql("SELECT number FROM invoices ORDER BY 1").split()
    require_promise(len(set(numbers)) == len(numbers), f"the invoices have the numbers {numbers}")


run_reproducer(check)
