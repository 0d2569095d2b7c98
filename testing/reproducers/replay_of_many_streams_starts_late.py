"""After a restore, a device that was opened many times since the backup finds all its lost writes with two checkpoints.

Each opening starts a write stream. One connection and one `replay` event for each would take a second per stream.
Control: the device stays open.
"""

from harness import require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, restore_base_backup, wait_for_database

STREAM_COUNT = 40


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    for index in range(STREAM_COUNT):
        device.run_mutation("add_quantity", id=1, amount=1)
        # The backup has two streams whole, and half of the third.
        if index == 2:
            device.wait_until_settled()
            backup_directory = create_base_backup(cluster)
        device.run_mutation("add_quantity", id=1, amount=1)
        if has_trigger:
            device.restart()
    device.wait_until_settled()
    restore_base_backup(cluster, backup_directory)

    def list_replay_starts():
        return [event["first_mutation_id"] for event in device.events if event["event"] == "replay"]

    wait_until(lambda: 6 in list_replay_starts() or len(list_replay_starts()) >= 2, "the device finds the loss")
    require_promise(6 in list_replay_starts()[:2], f"the replays start at the writes {list_replay_starts()}; the first lost one is 6")
    wait_for_database(cluster, device)
    quantity = int(cluster.run_sql("SELECT quantity FROM tickets WHERE id = 1"))
    require_promise(quantity == 2 * STREAM_COUNT, f"the quantity is {quantity}; expected {2 * STREAM_COUNT}")


run_reproducer(check)
