"""A trigger runs CREATE TABLE IF NOT EXISTS while another transaction creates the same table. PostgreSQL reports
23505 on a system catalog, and the valid write is applied at its next attempt.

Control: the other transaction commits before the write.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + """
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    table_name text := 'changes_' || to_char(now(), 'YYYY_MM');
BEGIN
    EXECUTE format('CREATE TABLE IF NOT EXISTS public.%I (ticket_id bigint)', table_name);
    EXECUTE format('INSERT INTO public.%I VALUES ($1)', table_name) USING NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER record_change AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION record_change();
"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    device = cluster.open_device("all_tickets")
    session = cluster.database.open_session()
    session.run_sql("BEGIN; UPDATE tickets SET note = 'other' WHERE id = 2" + ("" if has_trigger else "; COMMIT"))
    device.run_mutation("set_note", id=1, note="own")
    if has_trigger:
        sql = "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted"
        wait_until(lambda: cluster.run_sql(sql) != "0", "the write waits for the other transaction")
        session.run_sql("COMMIT")
    device.wait_until_settled()
    rejections = [(rejection["code"], rejection["reason"]) for rejection in device.get_rejections()]
    require_promise(not rejections, f"the write is rejected: {rejections}")


run_reproducer(check)
