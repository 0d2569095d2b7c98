"""AT3: damage to an index that a running device meets costs no intact file, and rejects no write.

Trigger: one sector of an index of `STORE-attachments` is zeroed while an offline device with 4 unsent photos runs. No file's bytes are damaged.
Control: the device restarts after the same damage.
"""

import shutil
import signal
import sqlite3
from pathlib import Path

from clients_finds_support import add_photo, get_file_state, read_file, start_application
from harness import poll_until, require_promise, run_cases

PAGE_SIZE, PHOTO_COUNT = 16384, 4


def check_index(cluster, has_trigger, index_name):
    start_application(cluster)
    device = cluster.open_device("my_photos")
    device.set_online(False)
    contents = dict(add_photo(device, photo_id, 300_000) for photo_id in range(PHOTO_COUNT))
    device.stop(signal.SIGTERM)
    path = Path(f"{device.store_path}-attachments")
    schema = sqlite3.connect(shutil.copy(path, cluster.directory / "copy.db"))
    (page_number,) = schema.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", [index_name]).fetchone()
    device.start("--offline")
    assert all(read_file(device, file_hash) == content for file_hash, content in contents.items())
    with path.open("r+b") as file:
        file.seek((page_number - 1) * PAGE_SIZE)
        file.write(bytes(4096))
    if not has_trigger:
        device.restart("--offline")
    device.set_online(True)
    poll_until(lambda: device.get_status()["is_synced"], 30)
    counts = cluster.run_sql("SELECT count(*), count(size) FROM photos LEFT JOIN muster.attachments USING (hash)")
    require_promise(counts == f"{PHOTO_COUNT}|{PHOTO_COUNT}",
                    f"the server has {counts} rows|files of {PHOTO_COUNT}; the files are {[get_file_state(device, item) for item in contents]}, "
                    f"and the rejections {[rejection['code'] for rejection in device.get_rejections()]}")


def check_chunk_index(cluster, has_trigger):
    check_index(cluster, has_trigger, "sqlite_autoindex_chunks_1")


def check_use_index(cluster, has_trigger):
    check_index(cluster, has_trigger, "sqlite_autoindex_uses_1")


run_cases(check_chunk_index, check_use_index)
