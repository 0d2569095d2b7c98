"""Regression test: a CALL waits for ever once its procedure has an overload with as many arguments, although PostgreSQL still calls the same one.

Control: the overload has another number of arguments.
"""

from contextlib import suppress

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + """
CREATE PROCEDURE close_ticket(owner int, ticket_id bigint) LANGUAGE sql AS 'UPDATE tickets SET quantity = 1 WHERE id = ticket_id';
"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, mutations={"close_ticket": "CALL close_ticket(:auth_owner_id, :id)"})
    device = cluster.open_device("next_tickets")
    cluster.run_sql(f"CREATE PROCEDURE close_ticket(int, uuid{'' if has_trigger else ', text'}) LANGUAGE sql AS 'SELECT 1'")
    device.run_mutation("close_ticket", id=1)
    with suppress(AssertionError):
        wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the verdict")
    status = device.get_status()
    require_promise(status["pending_write_count"] == 0, f"the write still waits: {status['blocked_write']}")
    device.assert_no_rejection()


run_reproducer(check)
