"""Regression test: a condition of the database rejects a valid write for good, in three forms.

`rename_ticket` has a trigger whose table has got a NOT NULL column, with a name that the mutation also uses. The sequences of
`create_order` and `create_invoice` are behind their tables: one is in a composite key, and one in a formatted number.

Control: the schema does not change, and no rows are imported.
"""

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE history (ticket_id bigint);
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO history (ticket_id) VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER record_history AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION record_history();
CREATE TABLE orders (owner_id int, id serial, title text, PRIMARY KEY (owner_id, id));
CREATE SEQUENCE invoice_numbers;
CREATE TABLE invoices (id int PRIMARY KEY, owner_id int NOT NULL, number text UNIQUE DEFAULT 'INV-' || nextval('invoice_numbers'));
"""
MUTATIONS = {
    "rename_ticket": "UPDATE tickets SET title = :title WHERE id = :id AND owner_id = :auth_owner_id",
    "create_order": "INSERT INTO orders (owner_id, title) VALUES (:auth_owner_id, :title)",
    "create_invoice": "INSERT INTO invoices (id, owner_id) VALUES (:id, :auth_owner_id)",
}
ARGUMENTS = {"rename_ticket": {"id": 1, "title": "new"}, "create_order": {"title": "new"}, "create_invoice": {"id": 2}}


def check(cluster, has_trigger):
    def is_rejected(name):
        device = cluster.open_device("next_tickets")
        device.run_mutation(name, **ARGUMENTS[name])
        wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "a wait or a verdict")
        return bool(device.get_rejections())

    cluster.start(SCHEMA, mutations=MUTATIONS)
    if has_trigger:
        cluster.run_sql("ALTER TABLE history ADD owner_id int NOT NULL;"
                        "INSERT INTO orders VALUES (1, 1, 'imported'); INSERT INTO invoices VALUES (1, 1, 'INV-1')")
    rejected_names = list(filter(is_rejected, MUTATIONS))
    require_promise(not rejected_names, f"valid writes were rejected: {rejected_names}")


run_reproducer(check)
