"""AT3: one damaged sector of `STORE-attachments` costs no unsent file whose bytes are intact.

The sector has the root of the table of files. Control: nothing is damaged.
"""

import signal
import sqlite3
from contextlib import closing

from clients_finds_support import add_photo, start_application
from harness import poll_until, require_promise, run_reproducer

SECTOR_SIZE = 4096


def check(cluster, has_trigger):
    start_application(cluster)
    device = cluster.open_device("my_photos")
    device.set_online(False)
    file_hash, _ = add_photo(device, 1)
    device.stop(signal.SIGTERM)
    path = f"{device.store_path}-attachments"
    with closing(sqlite3.connect(path)) as connection:
        sql = "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = 'files'"
        (offset,) = connection.execute(sql).fetchone()
    if has_trigger:
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(bytes(SECTOR_SIZE))
    device.start()
    device.wait_until_settled()
    is_stored = poll_until(lambda: cluster.run_sql(f"SELECT muster.read_attachment('{file_hash}') IS NOT NULL") == "t", 15)
    require_promise(is_stored, f"the file is not uploaded; last_error is {device.get_status()['last_error']!r}")


run_reproducer(check, known_failure="the file is not uploaded")
