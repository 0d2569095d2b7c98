"""Writes wait while the sequence of a table that a trigger writes is behind, or has outgrown its column.

Both are conditions of the database, so the writes must be applied after the operator's repair.
Control: the sequence is correct.
"""

import time

from database_support import push_backlog, require_verdicts, wait_for_verdict_or_wait
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE SEQUENCE ticket_log_id;
CREATE TABLE ticket_log (id int PRIMARY KEY DEFAULT nextval('ticket_log_id'), ticket_id bigint NOT NULL);
INSERT INTO ticket_log (ticket_id) SELECT 1 FROM generate_series(1, 10000);
CREATE FUNCTION log_ticket() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO ticket_log (ticket_id) VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER log_ticket AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION log_ticket();
"""
# The condition, the SQL that causes it and the SQL that repairs it.
CASES = [("sequence behind its table", "SELECT setval('ticket_log_id', 1)", "SELECT setval('ticket_log_id', 20000)"),
         ("sequence beyond its column", "SELECT setval('ticket_log_id', 2147483647)", "ALTER TABLE ticket_log ALTER id TYPE bigint")]


def check(cluster, has_trigger):
    cluster.start(SCHEMA)
    problems = []
    for condition, fault_sql, repair_sql in CASES:
        device = cluster.open_device("all_tickets")
        if has_trigger:
            cluster.run_sql(fault_sql)
        push_backlog(device, *(("set_note", {"id": row_id, "note": condition}) for row_id in range(1, 21)))
        wait_for_verdict_or_wait(device)
        time.sleep(1)
        cluster.run_sql(repair_sql)
        require_verdicts(device)
        applied_count = int(cluster.run_sql(f"SELECT count(*) FROM tickets WHERE note = '{condition}'"))
        if rejections := device.get_rejections():
            problems.append(f"{condition}: {len(rejections)} of 20 writes rejected with {rejections[0]['code']}, {applied_count} applied")
    require_promise(not problems, "; ".join(problems))


run_reproducer(check)
