"""With 8 MB free, one small write whose statement matches 6,000 rows of a large set does not delete the set.

The images of those rows fit in the WAL, but not a second time in the store.

Control: the statement matches no row.
"""

from harness import require_promise, run_reproducer
from offline_support import SmallDisk

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, category int NOT NULL, is_read boolean NOT NULL, body text);
INSERT INTO items SELECT n, 1, n % 2, false, repeat('x', 1000) FROM generate_series(1, 12000) n;
"""
QUERIES = {"all_items": "SELECT id, category, is_read, body FROM items WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"mark_read": "UPDATE items SET is_read = true WHERE owner_id = :auth_owner_id AND category = :category"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    disk = SmallDisk(cluster, size_mb=30)
    device = disk.open_device("all_items")
    device.set_online(False)
    disk.fill_disk()
    disk.run_shell("truncate -s -8M filler")
    reply = device.try_request("mutate", mutation="mark_read", args={"category": 1 if has_trigger else 2})
    result = device.last_results["all_items"]
    require_promise(reply.get("ok") and result["row_count"] == 12000,
                    f"mutate answered {reply}, and the set is {result['status']} with {result['row_count']} of 12000 rows")


run_reproducer(check)
