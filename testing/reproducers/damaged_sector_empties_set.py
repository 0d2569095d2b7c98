"""A large set keeps its rows offline after one disk sector of a stored page has become zeros, and then follows the server again.

Control: the file is not damaged.
"""

import sqlite3
from contextlib import closing
from pathlib import Path

from harness import require_promise, run_reproducer, wait_until

ROW_COUNT = 40000
SCHEMA = f"""
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL, serial_number text NOT NULL);
INSERT INTO assets SELECT n, 1, md5(n::text) FROM generate_series(1, {ROW_COUNT}) n;
"""
QUERIES = {"all_assets": "SELECT id, serial_number FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"}
SECTOR_SIZE = 4096


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {})
    device = cluster.open_device("all_assets")
    wait_until(lambda: not device.get_status()["has_background_work"], "the end of the background work")
    device.stop()
    path = Path(f"{device.store_path}-confirmed")
    with closing(sqlite3.connect(path)) as connection:
        (entries,) = connection.execute("SELECT entries FROM page_data ORDER BY length(entries) DESC LIMIT 1").fetchall()[0]
    if has_trigger:
        content = bytearray(path.read_bytes())
        # One of two adjacent samples can span two sectors.
        offset = max(content.find(entries[len(entries) // 2 + shift:][:32]) for shift in (0, 32)) // SECTOR_SIZE * SECTOR_SIZE
        content[offset:offset + SECTOR_SIZE] = bytes(SECTOR_SIZE)
        path.write_bytes(content)
    for _ in range(2):
        device.restart("--offline")
        result = device.last_results["all_assets"]
        require_promise(result["rows"] == device.get_expected_rows("all_assets"),
                        f"the set is {result['status']} with {result['row_count']} of {ROW_COUNT} rows")
    cluster.run_sql("UPDATE assets SET serial_number = md5(serial_number)")
    device.set_online(True)
    device.wait_until_settled(timeout_s=90)


run_reproducer(check)
