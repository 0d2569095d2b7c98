"""A statement brings the rows of a closed large set into a list at once, and not only after a restart.

The statement flags 1,200 rows of 1 kB. Control: it flags 600, whose images the write stores.
"""

from flagged_items_support import MUTATIONS, QUERIES, SCHEMA
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("flagged_items")
    device.subscribe("first_items")
    device.wait_for_status("first_items", "current")
    device.unsubscribe("first_items")
    device.restart("--offline")
    device.run_mutation("flag_items", last_id=1200 if has_trigger else 600)
    shown_ids = [device.get_ids("flagged_items")]
    device.restart("--offline")
    shown_ids.append(device.get_ids("flagged_items"))
    require_promise(shown_ids == [[1, 2, 3]] * 2, f"after the write and after a restart, the list had {shown_ids}")


run_reproducer(check)
