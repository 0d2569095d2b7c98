"""A reassigned row that a blocked statement has written stays until the verdict, also after a restart.

The statement flags 1,200 rows of 1 kB. Control: it flags 600, whose images the write stores.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, is_flagged bool NOT NULL, description text NOT NULL);
INSERT INTO items SELECT n, 1, false, repeat(md5(n::text), 32) FROM generate_series(1, 3000) AS n;
"""
QUERIES = {
    "all_items": "SELECT id, is_flagged, description FROM items WHERE owner_id = :auth_owner_id",
    "first_items": "SELECT id, is_flagged FROM all_items ORDER BY id LIMIT 2",
    "flagged_items": "SELECT id FROM items WHERE owner_id = :auth_owner_id AND is_flagged ORDER BY id LIMIT 3",
}
MUTATIONS = {"flag_items": "-- rows: any\nUPDATE items SET is_flagged = true WHERE owner_id = :auth_owner_id AND id <= :last_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("flagged_items")
    device.subscribe("first_items")
    device.wait_for_status("first_items", "current")
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM items WHERE id = 2 FOR UPDATE")
    device.run_mutation("flag_items", last_id=1200 if has_trigger else 600)
    cluster.run_sql("UPDATE items SET owner_id = 2 WHERE id = 1; INSERT INTO items VALUES (0, 1, true, '')")
    wait_until(lambda: all(0 in device.get_ids(query) for query in device.subscriptions), "both results have the reassignment")
    device.set_online(False)
    expected = device.get_ids("flagged_items")
    assert 1 in expected
    device.restart("--offline")
    shown_ids = device.get_ids("flagged_items")
    require_promise(shown_ids == expected, f"a restart changed the list from {expected} to {shown_ids}")


run_reproducer(check)
