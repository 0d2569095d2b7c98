"""A row that stays for its pending write never combines values from before and after another change.

While the list is closed, one transaction of another writer moves a row beyond the spare rows and changes its title and
quantity. The device receives that through another list, increments the quantity offline, opens the list and reconnects.

Control: the list stays open.
"""


from harness import TICKET_QUERIES, require_promise, run_reproducer, wait_until

QUERIES = {**TICKET_QUERIES,
           "next_tickets": "SELECT id, due_at, title, quantity FROM tickets WHERE owner_id = :auth_owner_id ORDER BY due_at, id LIMIT 5"}


def check(cluster, has_trigger):
    cluster.start(queries=QUERIES)
    device = cluster.open_device("all_tickets", "next_tickets")
    if has_trigger:
        device.unsubscribe("next_tickets")
    cluster.run_sql("UPDATE tickets SET due_at = due_at + interval '50 hours', title = 'postponed', quantity = 100 WHERE id = 1")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("add_quantity", id=1, amount=3)
    if has_trigger:
        device.subscribe("next_tickets")
    # The row lock delays the verdict.
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM tickets WHERE id = 1 FOR UPDATE")
    start_index = len(device.events)
    device.set_online(True)
    wait_until(lambda: device.get_status()["connection"] == "connected", "the device connects")
    device.wait_until_blocked()
    device.wait_for_commits()
    full_list_row = device.get_rows("all_tickets")[0]
    session.run_sql("COMMIT")
    device.wait_until_settled()
    for result in device.list_results("next_tickets", start_index):
        for index, row in enumerate(result["rows"]):
            require_promise((row["title"], row["quantity"]) not in (("ticket", 103), ("postponed", 3)),
                            f"next_tickets is {result['status']} and shows {row} at index {index}, which no database state plus "
                            f"the pending write gives; all_tickets shows {full_list_row}")


run_reproducer(check)
