"""A count without `-- keys:` shows the device's own pending deletion, like the list beside it.

Control: the device is online, so the server confirms the deletion.
"""


from harness import TICKET_QUERIES, require_promise, run_reproducer

QUERIES = {**TICKET_QUERIES, "ticket_count": "SELECT count(*) AS total FROM tickets WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(queries=QUERIES)
    device = cluster.open_device("all_tickets", "ticket_count")
    device.set_online(not has_trigger)
    device.run_mutation("delete_ticket", id=7)
    if not has_trigger:
        device.wait_until_settled()
    device.wait_until_idle()
    row_count, total = len(device.get_rows("all_tickets")), device.get_rows("ticket_count")[0]["total"]
    require_promise(total == row_count, f"the list has {row_count} rows and the count is {total}")


run_reproducer(check)
