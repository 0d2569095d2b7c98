"""A transaction-local setting of one write of a backlog does not apply to its later writes.

Control: the device is online and each write is confirmed before the next is made.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from sql_support import is_accepted

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE audit_log (id serial PRIMARY KEY, ticket_id bigint NOT NULL);
CREATE FUNCTION write_audit_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('app.skip_audit', true) IS DISTINCT FROM 'on' THEN
        INSERT INTO audit_log (ticket_id) VALUES (NEW.id);
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER write_audit_row AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION write_audit_row();
CREATE FUNCTION import_title(caller_id int, ticket_id bigint, new_title text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('app.skip_audit', 'on', true);
    UPDATE tickets SET title = new_title WHERE id = ticket_id AND owner_id = caller_id;
END $$;
"""
MUTATIONS = {**TICKET_MUTATIONS, "import_title": "SELECT import_title(:auth_owner_id, :id, :title)"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if not is_accepted(cluster, TICKET_QUERIES, MUTATIONS):
        return "(refused by muster check)"
    cluster.deploy_application(TICKET_QUERIES, MUTATIONS)
    cluster.start_node()
    device = cluster.open_device("all_tickets")
    device.set_online(not has_trigger)
    for mutation, ticket_id in [("rename_ticket", 1), ("import_title", 2), ("rename_ticket", 3), ("rename_ticket", 4)]:
        device.run_mutation(mutation, id=ticket_id, title="changed")
        if not has_trigger:
            device.wait_until_settled()
    device.set_online(True)
    device.wait_until_settled()
    device.assert_no_rejection()
    audited_ids = cluster.run_sql("SELECT string_agg(ticket_id::text, ',' ORDER BY id) FROM audit_log")
    require_promise(audited_ids == "1,3,4", f"all writes were confirmed, and audit_log has the tickets {audited_ids}; expected 1,3,4")


run_reproducer(check)
