"""A mutation that assigns 'now' stores the time of each write.

Control: the mutation assigns now().
"""

import time

from harness import OWN_ROW, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

WRITE_COUNT = 20
TOLERANCE_S = 1


def check(cluster, has_trigger):
    value_sql = "'now'" if has_trigger else "now()"
    cluster.start_database(TICKET_SCHEMA)
    try:
        cluster.deploy_application(TICKET_QUERIES, {"set_due_time": f"UPDATE tickets SET due_at = {value_sql} {OWN_ROW}"})
    except AssertionError as error:
        if has_trigger and "mutations.sql" in str(error):
            return "(muster deploy refuses the literal)"
        raise
    cluster.start_node()
    device = cluster.open_device("all_tickets")
    ages_s = []
    for ticket_id in range(1, WRITE_COUNT + 1):
        start_time = cluster.run_sql("SELECT clock_timestamp()")
        device.run_mutation("set_due_time", id=ticket_id)
        cluster.wait_for_value(f"SELECT due_at <= now() FROM tickets WHERE id = {ticket_id}", "t")
        ages_s.append(float(cluster.run_sql(
            f"SELECT extract(epoch FROM timestamptz '{start_time}' - due_at) FROM tickets WHERE id = {ticket_id}")))
        time.sleep(0.5)
    device.assert_no_rejection()
    stale_count = sum(age_s > TOLERANCE_S for age_s in ages_s)
    require_promise(stale_count == 0, f"{stale_count} of {WRITE_COUNT} separately committed writes stored a time up to "
                    f"{max(ages_s):.1f} s before the write was made")


run_reproducer(check)
