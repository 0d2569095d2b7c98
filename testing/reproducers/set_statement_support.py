"""A large set of 30,000 items, and statements that find their rows by a condition."""

from harness import require_promise, wait_until

ROW_COUNT = 30000
SCHEMA = f"""
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL, amount int NOT NULL, UNIQUE (owner_id, code));
INSERT INTO items SELECT n, 1, 'c' || n, 0 FROM generate_series(1, {ROW_COUNT}) AS n;
"""
QUERIES = {
    "all_items": "SELECT id, code, amount FROM items WHERE owner_id = :auth_owner_id",
    "stocked_items": "SELECT id, amount FROM all_items WHERE amount > 0 ORDER BY id DESC LIMIT 2",
}
MUTATIONS = {
    "restock": "-- rows: any\nUPDATE items SET amount = amount + 1 WHERE owner_id = :auth_owner_id AND id <= :last_id",
    "delete_by_code": "DELETE FROM items WHERE owner_id = :auth_owner_id AND code = :code",
}


def check_statements(cluster, match_count):
    """Offline, restocks `match_count` items and deletes the last of them. The set must show that until it is confirmed."""
    cluster.start(SCHEMA.replace(str(ROW_COUNT), str(max(ROW_COUNT, match_count))), QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("stocked_items")
    device.wait_for_status("stocked_items", "current")
    device.set_online(False)
    device.run_mutation("restock", last_id=match_count)
    device.run_mutation("delete_by_code", code=f"c{match_count}")
    require_promise(device.last_results["stocked_items"]["is_awaiting_confirmation"], "the list does not await confirmation")
    expected = [{"id": match_count - offset, "amount": 1} for offset in (1, 2)]
    require_promise(device.get_rows("stocked_items") == expected, f"the statement is not shown: {device.get_rows('stocked_items')}")
    device.restart("--offline")
    device.wait_for_status("stocked_items", "stale")
    require_promise(device.get_rows("stocked_items") == expected, f"a restart left {device.get_rows('stocked_items')}")
    start_index = len(device.events)
    device.set_online(True)
    wait_until(lambda: device.last_results["stocked_items"]["watermark"] == 2, "the set has both writes")
    for result in device.list_results("stocked_items", start_index):
        require_promise(result["rows"] == expected, f"the list changed to {result['rows']}")
