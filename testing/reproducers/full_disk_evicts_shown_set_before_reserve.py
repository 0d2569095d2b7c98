"""A full disk does not empty a derived list on the screen while the reserve has room for the other lists.

Another program takes the space that the device frees, until half of the reserve is left. Control: the disk is not full.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from offline_support import SmallDisk

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO assets SELECT n, 1 FROM generate_series(1, 11000) n;
"""
QUERIES = {**TICKET_QUERIES, "all_assets": "SELECT id FROM assets WHERE owner_id = :auth_owner_id",
           "first_assets": "SELECT id FROM all_assets WHERE id <= 5 ORDER BY id"}
HALF_RESERVE_SIZE = 2200 << 10


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, TICKET_MUTATIONS)
    disk = SmallDisk(cluster)
    device = disk.open_device("next_tickets")
    device.subscribe("first_assets")
    device.wait_for_status("first_assets", "current")
    start_index = len(device.events)
    for _ in range(100):
        is_last = not has_trigger or int(disk.run_shell("stat -c %s store-reserve")) < HALF_RESERVE_SIZE
        if has_trigger:
            disk.fill_disk()
        cluster.run_sql("UPDATE tickets SET title = md5(title) WHERE id = 1")
        device.wait_until_settled("next_tickets")
        if is_last:
            break
    assert is_last, "the device has not used its reserve"
    history = [(result["status"], len(result["rows"])) for result in device.list_results("first_assets", start_index)]
    require_promise(all(row_count == 5 for _, row_count in history), f"expected 5 rows throughout, got (status, row count) {history}")


run_reproducer(check)
