"""One flipped bit turns the empty leaf page of `withdrawable_mutations` into an interior page. The opening must repair it."""

import signal
import sqlite3
from contextlib import closing

from harness import poll_until, require_promise, run_reproducer

LEAF_FLAG = 0x08


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    device.set_online(False)
    device.run_mutation("add_quantity", id=1, amount=1)
    device.stop(signal.SIGTERM)
    with closing(sqlite3.connect(device.store_path)) as connection:
        sql = "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = ?"
        offset = connection.execute(sql, ["withdrawable_mutations"]).fetchone()[0]
    if has_trigger:
        data = bytearray(device.store_path.read_bytes())
        data[offset] ^= LEAF_FLAG
        device.store_path.write_bytes(data)
    for step in range(2):
        device.restart()
        device.run_mutation("add_quantity", id=999, amount=1)
        device.run_mutation("add_quantity", id=1, amount=1)
        is_decided = poll_until(lambda: not device.get_status()["pending_write_count"], 15)
        require_promise(is_decided, f"opening {step + 1}: the writes stay pending: {device.get_status()['last_error']}")
        device.wait_until_settled()
    require_promise(cluster.run_sql("SELECT quantity FROM tickets WHERE id = 1") == "3", "a write was lost or repeated")


run_reproducer(check)
