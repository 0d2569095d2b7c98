"""After signing out on a full disk with 2.4 MB of pending writes, the store opens and pushes them.

Control: the disk is equally full and the device restarts without signing out; it opens and pushes its writes.
"""

import os
import signal

from harness import BrokenPromise, require_promise, run_reproducer, wait_until
from offline_support import SmallDisk

WRITE_COUNT = 400


def check(cluster, has_trigger):
    cluster.start()
    disk = SmallDisk(cluster)
    device = disk.open_device("next_tickets")
    device.set_online(False)
    for _ in range(WRITE_COUNT):
        note = os.urandom(3000).hex()
        device.run_mutation("set_note", id=1, note=note)
    disk.fill_disk()
    reply = device.try_request("sign_out") if has_trigger else None
    row_match_count = disk.run_shell("cat store-confirmed* | grep -ac ticket || true")
    require_promise(not has_trigger or reply.get("ok") and set(row_match_count.split()) == {"0"},
                    f"sign_out answered {reply}; store-confirmed* has {row_match_count} lines with rows")
    device.stop(signal.SIGTERM)
    try:
        device.start()
    except AssertionError as error:
        raise BrokenPromise(f"sign_out answered {reply}; store-confirmed* had {row_match_count} lines with rows afterwards; "
                            f"the next opening, with {WRITE_COUNT} unsent writes: {str(error)[-160:]}") from error
    wait_until(lambda: cluster.run_sql("SELECT note FROM tickets WHERE id = 1") == note, "the last write is applied")


run_reproducer(check)
