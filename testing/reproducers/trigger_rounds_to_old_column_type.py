"""Regression test: a trigger's `%TYPE` variable keeps rounding after a column of another table is widened.

Control: the node has not run the trigger before the migration.
"""

from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE charges (ticket_id bigint, amount numeric(10, 2));
CREATE FUNCTION record_charge() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE amount charges.amount%TYPE := NEW.title; BEGIN INSERT INTO charges VALUES (NEW.id, amount); RETURN NULL; END $$;
CREATE TRIGGER record_charge AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION record_charge();
"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA)
    device = cluster.open_device("next_tickets")
    for _ in range(3 if has_trigger else 0):
        device.run_mutation("rename_ticket", id=1, title="1")
        device.wait_until_settled()
    cluster.run_sql("ALTER TABLE charges ALTER amount TYPE numeric(12, 4)")
    device.run_mutation("rename_ticket", id=2, title="1.2345")
    device.wait_until_settled()
    amount = cluster.run_sql("SELECT amount FROM charges WHERE ticket_id = 2")
    require_promise(amount == "1.2345", f"the trigger stored {amount}; expected 1.2345")


run_reproducer(check)
