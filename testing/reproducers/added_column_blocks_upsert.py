"""Regression test: an upsert waits for ever after its table gets a column whose name the statement uses for another table.

Every name in the statement is qualified, so its meaning has not changed.

Control: the new column has another name.
"""

from contextlib import suppress

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + "CREATE TABLE readings (ticket_id bigint PRIMARY KEY REFERENCES tickets, amount int);"
MUTATIONS = {"set_reading": """
    INSERT INTO readings (ticket_id, amount) SELECT t.id, :amount FROM tickets AS t WHERE t.id = :id AND t.owner_id = :auth_owner_id
    ON CONFLICT (ticket_id) DO UPDATE SET amount = excluded.amount"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, mutations=MUTATIONS)
    device = cluster.open_device("all_tickets")
    cluster.run_sql(f"ALTER TABLE readings ADD {'owner_id' if has_trigger else 'meter_id'} int")
    device.run_mutation("set_reading", id=1, amount=2)
    with suppress(AssertionError):
        wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the verdict")
    status = device.get_status()
    require_promise(status["pending_write_count"] == 0, f"the write still waits: {status['blocked_write']}")
    device.assert_no_rejection()


run_reproducer(check)
