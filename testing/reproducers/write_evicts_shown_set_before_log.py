"""On a full disk, writes take the space of the store's WAL before that of a large set on the screen.

Control: the disk is not full.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from offline_support import SmallDisk

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO assets SELECT n, 1 FROM generate_series(1, 11000) n;
"""
QUERIES = {**TICKET_QUERIES, "all_assets": "SELECT id FROM assets WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, TICKET_MUTATIONS)
    disk = SmallDisk(cluster)
    device = disk.open_device("next_tickets")
    device.subscribe("all_assets")
    device.wait_for_status("all_assets", "current")
    while int(disk.run_shell("stat -c %s store-confirmed-wal")) < 4_000_000:
        cluster.run_sql("UPDATE tickets SET title = repeat(md5(title), 6000) WHERE id = 1")
        device.wait_until_settled("next_tickets")
    device.set_online(False)
    if has_trigger:
        disk.fill_disk()
    for _ in range(30):
        device.run_mutation("set_note", id=60, note="x" * 100_000)
    result = device.last_results["all_assets"]
    require_promise(result["row_count"] == 11000, f"the set is {result['status']} with {result['row_count']} of 11000 rows")


run_reproducer(check)
