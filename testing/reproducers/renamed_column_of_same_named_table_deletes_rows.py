"""Regression test: after a column of `archive.tickets` is renamed, a mutation's name resolves to `public.tickets`, and it deletes every row.

Control: the archive's table has another name.
"""

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    table = "archive.tickets" if has_trigger else "archive.old_tickets"
    cluster.start(
        f"{TICKET_SCHEMA} CREATE SCHEMA archive; CREATE TABLE {table} (id bigint PRIMARY KEY, owner_id int); INSERT INTO {table} VALUES (1, 1);",
        mutations={"delete_archived": "DELETE FROM tickets WHERE owner_id = :auth_owner_id "
                                      f"AND id IN (SELECT id FROM {table} AS a WHERE a.owner_id = :auth_owner_id)"})
    device = cluster.open_device("all_tickets")
    cluster.run_sql(f"ALTER TABLE {table} RENAME id TO ticket_id")
    device.run_mutation("delete_archived")
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "a wait or a verdict")
    row_count = int(cluster.run_sql("SELECT count(*) FROM tickets"))
    require_promise(row_count >= 59, f"the write deleted rows that are not archived: {row_count} of 60 remain")


run_reproducer(check)
