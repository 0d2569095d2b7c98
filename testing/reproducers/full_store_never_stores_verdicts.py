"""A device that has written offline until `store_full` stores its verdicts and its list once it connects.

Control: the disk is equally full, but the device stops after 20 writes, before `mutate` fails.
"""


from harness import BrokenPromise, run_reproducer
from offline_support import SmallDisk


def check(cluster, has_trigger):
    cluster.start()
    disk = SmallDisk(cluster)
    device = disk.open_device("next_tickets")
    device.set_online(False)
    disk.fill_disk()
    saved_count = 0
    while saved_count < (10_000 if has_trigger else 20) and device.try_request(
            "mutate", mutation="add_quantity", args={"id": 2, "amount": 1}).get("ok"):
        saved_count += 1
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    device.set_online(True)
    try:
        device.wait_until_settled()
    except AssertionError as error:
        connection_count = sum(event.get("connection") == "connecting" for event in device.events)
        raise BrokenPromise(f"{error}; the database has {cluster.run_sql('SELECT quantity FROM tickets WHERE id = 2')} of {saved_count} writes; "
                            f"the list has the ids {device.get_ids('next_tickets')}, of which 1 is reassigned; "
                            f"the reserve has {disk.run_shell('stat -c %s store-reserve')} bytes; {connection_count} connections") from error


run_reproducer(check)
