"""The rows that one write of a backlog puts in a temporary table are gone for the next write.

Control: the device is online and waits for each verdict.
"""

from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE FUNCTION increment_tickets(owner int, ticket_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    CREATE TEMPORARY TABLE IF NOT EXISTS selected_tickets (id bigint) ON COMMIT DELETE ROWS;
    INSERT INTO selected_tickets SELECT id FROM tickets WHERE owner_id = owner AND id = ANY (ticket_ids);
    UPDATE tickets SET quantity = quantity + 1 WHERE id IN (SELECT id FROM selected_tickets);
END $$;
"""
MUTATIONS = {"increment_tickets": "SELECT increment_tickets(:auth_owner_id, :ticket_ids)"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    try:
        cluster.deploy_application(TICKET_QUERIES, MUTATIONS)
    except AssertionError as error:
        if "mutations.sql" in str(error) and "temporary" in str(error).lower():
            return "(muster deploy refuses the function)"
        raise
    cluster.start_node()
    cluster.run_sql("".join(f"SELECT increment_tickets(1, '{{{ticket_id}}}');" for ticket_id in range(11, 16)))
    device = cluster.open_device("all_tickets")
    device.set_online(not has_trigger)
    for ticket_id in range(1, 6):
        device.run_mutation("increment_tickets", ticket_ids=[ticket_id])
        if not has_trigger:
            device.wait_until_settled()
    device.set_online(True)
    device.wait_until_settled()
    device.assert_no_rejection()
    actual, expected = (cluster.run_sql(f"SELECT quantity FROM tickets WHERE id >= {first_id} ORDER BY id LIMIT 5").split()
                        for first_id in (1, 11))
    require_promise(actual == expected, f"the quantities are {actual}; the same calls in one psql session give {expected}")


run_reproducer(check)
