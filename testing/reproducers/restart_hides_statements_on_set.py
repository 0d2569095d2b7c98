"""A statement that shows in a large set still does after a restart, although a later one exceeds the limit of targets.

Each matches 50,001 rows. Control: each matches 20,000.
"""

from harness import require_promise, run_reproducer
from set_statement_support import QUERIES, ROW_COUNT, SCHEMA

MUTATIONS = {"restock": """-- rows: any
    UPDATE items SET amount = amount + 1 WHERE owner_id = :auth_owner_id AND id BETWEEN :first_id AND :last_id"""}


def check(cluster, has_trigger):
    match_count = 50001 if has_trigger else 20000
    cluster.start(SCHEMA.replace(str(ROW_COUNT), "100002"), QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("stocked_items")
    device.wait_for_status("stocked_items", "current")
    device.set_online(False)
    device.run_mutation("restock", first_id=1, last_id=match_count)
    device.run_mutation("restock", first_id=match_count + 1, last_id=2 * match_count)
    expected = device.get_rows("stocked_items")
    require_promise(len(expected) == 2, f"the list has {expected}")
    device.restart("--offline")
    device.wait_for_status("stocked_items", "stale")
    rows = device.get_rows("stocked_items")
    require_promise(rows == expected, f"a restart changed the list from {expected} to {rows}")


run_reproducer(check)
