"""A query that an update makes composed drops its reassigned rows while a write to another row waits for a lock.

Control: the row is not locked.
"""

from harness import TICKET_SCHEMA, BrokenPromise, run_reproducer, wait_until
from offline_support import format_result, open_bundled_device, update_application

QUERY = "SELECT id, title{} FROM tickets WHERE owner_id = :auth_owner_id AND id < 6 ORDER BY id"


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA, {"my_tickets": QUERY.format("")})
    device = open_bundled_device(cluster, "my_tickets")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="edited")
    if has_trigger:
        cluster.database.open_session().run_sql("BEGIN; SELECT FROM tickets WHERE id = 1 FOR UPDATE")
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id IN (3, 4)")
    update_application(cluster, device, {"my_tickets": QUERY.format(", row_number() OVER (ORDER BY id) AS position")})
    device.set_online(True)
    try:
        wait_until(lambda: device.get_ids("my_tickets") == [1, 2, 5], lambda: format_result(device.last_results["my_tickets"]))
    except AssertionError as error:
        raise BrokenPromise(f"reassigned rows stay: {error}") from error


run_reproducer(check)
