"""After a write of a view's table is rejected, a valid write whose guard reads another group of the view is `dependency_rejected`.

The view does not show the rejected row's key. Control: the guard counts the table's rows itself.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY CHECK (id > 0), list_id int NOT NULL);
CREATE TABLE lists (id int PRIMARY KEY, is_closed boolean);
CREATE VIEW totals AS SELECT list_id, count(*) AS total FROM items GROUP BY list_id;
INSERT INTO lists VALUES (2, false);
INSERT INTO items VALUES (1, 2);
"""


def check(cluster, has_trigger):
    source = "total FROM totals" if has_trigger else "count(*) FROM items"
    cluster.start(SCHEMA, {}, {
        "add_item": "-- access: public\nINSERT INTO items VALUES (:id, :list_id)",
        "close_list": f"-- access: public\nUPDATE lists SET is_closed = true WHERE id = :id AND (SELECT {source} WHERE list_id = :id) = :seen::int",
    })
    device = cluster.open_device(options=["--catalog", cluster.export_catalog()])
    device.set_online(False)
    device.run_mutation("add_item", id=0, list_id=1)
    device.run_mutation("close_list", id=2, seen=1)
    device.set_online(True)
    device.wait_until_settled()
    require_promise(cluster.run_sql("SELECT is_closed FROM lists") == "t", "the independent write was rejected")


run_reproducer(check, known_failure="the independent write was rejected")
