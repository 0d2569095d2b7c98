"""A list whose spare rows are used up by pending deletions drops a reassigned row, and keeps one that moves back.

The device has 5 rows and 25 spare ones, and deletes 26 offline. The office adds an earlier row and reassigns the last
member, which so seems pushed out. Later it moves a row to just after the first 30. A row lock keeps the deletions pending.

Control: the deletions are confirmed first.
"""

from harness import require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("next_tickets")
    device.set_online(not has_trigger)
    for ticket_id in range(1, 27):
        device.run_mutation("delete_ticket", id=ticket_id)
    if not has_trigger:
        device.wait_until_settled()
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM tickets WHERE id = 1 FOR UPDATE")
    cluster.run_sql("""UPDATE tickets SET owner_id = 2 WHERE id = 30;
                       UPDATE tickets SET due_at = '2030-01-01Z' WHERE id = 60""")
    device.set_online(True)
    wait_until(lambda: 60 in device.get_ids("next_tickets"), "the list has the office's change")
    ids = device.get_ids("next_tickets")
    require_promise(ids == [60, 27, 28, 29, 31], f"after ticket 30 was reassigned, the list shows {ids}")

    start_index = len(device.events)
    cluster.run_sql("""UPDATE tickets SET due_at = due_at + interval '150 minutes' WHERE id = 29;
                       UPDATE tickets SET title = 'edited' WHERE id = 27""")
    wait_until(lambda: device.get_rows("next_tickets")[1]["title"] == "edited", "the list has the second change")
    session.run_sql("COMMIT")
    device.wait_until_settled()
    history = device.list_shown_ids("next_tickets", start_index)
    require_promise(all(29 in ids for ids in history), f"after ticket 29 moved back, the list showed {history}")


run_reproducer(check)
