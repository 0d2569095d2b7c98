"""After an edit of an item is rejected, a valid write whose guard reads the total of another list is `dependency_rejected`.

No query shows to which list the item belongs. Control: one does.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, list_id int NOT NULL, size int CHECK (size > 0));
CREATE TABLE lists (id int PRIMARY KEY, is_closed boolean);
CREATE VIEW totals AS SELECT list_id, sum(size) AS total FROM items GROUP BY list_id;
INSERT INTO lists VALUES (2, false);
INSERT INTO items VALUES (1, 1, 1), (2, 2, 1);
"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"items": f"-- access: public\nSELECT id, {'size' if has_trigger else 'list_id'} FROM items ORDER BY id"}, {
        "resize_item": "-- access: public\nUPDATE items SET size = :size WHERE id = :id",
        "close_list": "-- access: public\nUPDATE lists SET is_closed = true WHERE id = :id AND (SELECT total FROM totals WHERE list_id = :id) = :seen::int",
    })
    device = cluster.open_device("items")
    device.set_online(False)
    device.run_mutation("resize_item", id=1, size=0)
    device.run_mutation("close_list", id=2, seen=1)
    device.set_online(True)
    device.wait_until_settled()
    require_promise(cluster.run_sql("SELECT is_closed FROM lists") == "t", "the independent write was rejected")


run_reproducer(check, known_failure="the independent write was rejected")
