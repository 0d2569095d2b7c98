"""On a full disk, a device stores and reports rejections whose arguments are together larger than its reserve.

The reports keep their arguments through a sign-out. Control: the disk has room.
"""

from harness import BrokenPromise, require_promise, run_reproducer
from offline_support import SmallDisk

NOTES = [f"{index:02}" * 100_000 for index in range(30)]


def check(cluster, has_trigger):
    cluster.start()
    disk = SmallDisk(cluster)
    device = (disk if has_trigger else cluster).open_device("next_tickets")
    device.set_online(False)
    for note in NOTES:
        device.run_mutation("set_note", id=1, note=note)
    disk.fill_disk()
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    device.set_online(True)
    try:
        device.wait_until_settled()
    except AssertionError as error:
        raise BrokenPromise(str(error)) from error
    for _ in range(2):
        notes = [report["args"]["note"] for report in device.get_rejections()]
        require_promise(notes == NOTES, f"the {len(notes)} reports do not have the {len(NOTES)} notes")
        reply = device.try_request("sign_out")
        require_promise(reply.get("ok"), f"signing out gives {reply}")
        device.restart()


run_reproducer(check)
