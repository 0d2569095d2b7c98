"""P4, ST9, P1: with one damaged sector in `STORE-attachments`, a token with other claims stops neither the writes nor the lists.

Control: the new token has the same claims.
"""

import signal
import sqlite3
from contextlib import closing

from clients_finds_support import add_photo, start_application, wait_for_uploads
from harness import poll_until, require_promise, run_reproducer

SECTOR_SIZE = 4096


def check(cluster, has_trigger):
    start_application(cluster)
    device = cluster.open_device("my_photos", token=cluster.create_token(1, extra_claims=["--claim", "sid=1"]))
    add_photo(device, 1)
    wait_for_uploads(device)
    device.stop(signal.SIGTERM)
    path = f"{device.store_path}-attachments"
    with closing(sqlite3.connect(path)) as connection:
        sql = "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = 'files'"
        (offset,) = connection.execute(sql).fetchone()
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(bytes(SECTOR_SIZE))
    device.token = cluster.create_token(1, extra_claims=["--claim", f"sid={2 if has_trigger else 1}"])
    device.start()
    device.run_mutation("set_caption", id=1, caption="edited")
    is_synced = poll_until(lambda: not device.get_status()["pending_write_count"] and not device.find_difference("my_photos"), 30)
    status = device.get_status()
    require_promise(is_synced, f"after 30 s the list is {device.last_results['my_photos']['status']}, {status['pending_write_count']} write is "
                    f"pending, the connection is {status['connection']}, and last_error is {status['last_error']!r}")


run_reproducer(check)
