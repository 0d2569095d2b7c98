"""A blocked statement changes the rows that enter a large set after it, also across a restart.

Control: the rows enter before the statement.
"""

from harness import require_promise, run_reproducer, wait_until
from set_statement_support import MUTATIONS, QUERIES, SCHEMA

NEW_ROWS = "INSERT INTO items VALUES (0, 1, 'new', 5), (40000, 1, 'deleted', 5), (40001, 1, 'other', 5)"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {**QUERIES, "stocked_items": QUERIES["stocked_items"].replace("LIMIT 2", "LIMIT 9")}, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("stocked_items")
    device.wait_for_status("stocked_items", "current")
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM items WHERE id = 1 FOR UPDATE")

    def insert_rows():
        cluster.run_sql(NEW_ROWS)
        wait_until(lambda: 40001 in device.get_ids("stocked_items"), "the set has the new rows")

    if not has_trigger:
        insert_rows()
    device.run_mutation("restock", last_id=1)
    device.run_mutation("delete_by_code", code="deleted")
    if has_trigger:
        insert_rows()
    expected = [{"id": 40001, "amount": 5}, {"id": 1, "amount": 1}, {"id": 0, "amount": 6}]
    require_promise(device.get_rows("stocked_items") == expected, f"the list has {device.get_rows('stocked_items')}")
    device.restart("--offline")
    device.wait_for_status("stocked_items", "stale")
    require_promise(device.get_rows("stocked_items") == expected, f"a restart left {device.get_rows('stocked_items')}")


run_reproducer(check)
