"""Saved writes survive a crash that is followed by a flipped bit in the write-ahead log of the store.

SQLite's recovery drops everything from a damaged frame on. Control: the device only crashes.
"""

from pathlib import Path

from harness import require_promise, run_reproducer

WRITE_COUNT = 10


def check(cluster, has_trigger):
    cluster.start()
    for ticket_id, fraction in enumerate([0, 0.3, 0.6, 0.9], start=1):
        device = cluster.open_device("next_tickets")
        device.set_online(False)
        for _ in range(WRITE_COUNT):
            device.run_mutation("add_quantity", id=ticket_id, amount=1)
        # The store records this, so its log is not empty.
        device.unsubscribe("next_tickets")
        device.stop()
        log_path = Path(f"{device.store_path}-wal")
        content = bytearray(log_path.read_bytes())
        content[int(len(content) * fraction)] ^= has_trigger
        log_path.write_bytes(content)
        device.start()
        mutation_id = device.send_request("mutate", mutation="add_quantity", args={"id": ticket_id, "amount": 1})["mutation_id"]
        device.wait_until_settled()
        quantity = int(cluster.run_sql(f"SELECT quantity FROM tickets WHERE id = {ticket_id}"))
        require_promise(quantity == mutation_id == WRITE_COUNT + 1,
                        f"with damage at {fraction:.0%} of the log, {quantity} of {WRITE_COUNT + 1} writes are applied, "
                        f"the last one has the id {mutation_id}, and the reports are {device.get_rejections()}")


run_reproducer(check)
