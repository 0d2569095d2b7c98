"""A row that two pending writes bring into a list together leaves when the first is rejected.

Neither write crosses the reorder level alone. A lock delays the second verdict. Control: the first write crosses it alone.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL, is_valid boolean CHECK (is_valid));
INSERT INTO stock VALUES (1, 1, 10), (2, 1, 100);
"""
QUERY = "SELECT id, quantity FROM stock WHERE owner_id = :auth_owner_id {} ORDER BY id"
QUERIES = {"all_stock": QUERY.format(""), "low_stock": QUERY.format("AND quantity < 5")}
MUTATIONS = {"take_part": "UPDATE stock SET quantity = quantity - :amount, is_valid = :is_valid WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM stock WHERE id = 2 FOR UPDATE")
    device.set_online(False)
    device.run_mutation("take_part", id=1, amount=4 if has_trigger else 6, is_valid=False)
    device.run_mutation("take_part", id=2, amount=1, is_valid=True)
    device.run_mutation("take_part", id=1, amount=2, is_valid=True)
    assert device.get_ids("low_stock") == [1]
    device.set_online(True)
    wait_until(device.get_rejections, "the first write is rejected")
    require_promise(device.get_ids("low_stock") == [], f"after the rejection, the parts below 5 are {device.get_rows('low_stock')}")


run_reproducer(check)
