"""A backlog that waits for several short transactions is in no deadlock when the customer's transaction, which waits for it, looks for one.

Control: the device pushes each write after the verdict on the previous one.
"""

import threading
import time

from harness import poll_until, require_promise, run_reproducer

HOLD_TIME_S = 0.35
WAITING_SQL = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"


def push_writes(device, is_backlog):
    device.set_online(not is_backlog)
    for ticket_id in (1, 2, 3, 4):
        device.run_mutation("add_quantity", id=ticket_id, amount=1)
        while not is_backlog and device.get_status()["pending_write_count"]:
            time.sleep(0.005)
    device.set_online(True)


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    for _ in range(3):
        customer, monitor, *holders = (cluster.database.open_session() for _ in range(4))
        for session, ticket_id in ((customer, 4), (holders[0], 2), (holders[1], 3)):
            session.run_sql(f"BEGIN; UPDATE tickets SET note = 'office' WHERE id = {ticket_id}")
        pusher = threading.Thread(target=push_writes, args=(device, has_trigger))
        pusher.start()
        assert poll_until(lambda monitor=monitor: monitor.run_sql(WAITING_SQL) == "t", 30), "no push waits for ticket 2"
        customer.send_sql("UPDATE tickets SET note = 'office' WHERE id = 1; COMMIT")
        for holder in holders:
            time.sleep(HOLD_TIME_S)
            holder.run_sql("COMMIT")
        try:
            customer.read_output()
            error = ""
        except AssertionError as failure:
            error = str(failure)
        pusher.join()
        device.wait_until_settled()
        require_promise("deadlock detected" not in error, "the customer's transaction was aborted with: deadlock detected")
        assert not error, error


run_reproducer(check)
