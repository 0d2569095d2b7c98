"""A sum that is opened again behind a rejection has one row's newer amount beside the others' old ones, and is not marked.

Control: the write is accepted.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, amount int NOT NULL);
INSERT INTO items VALUES (1, 1, 1), (2, 1, 2);
"""
QUERIES = {
    "my_items": "SELECT id, amount FROM items WHERE owner_id = :auth_owner_id ORDER BY id",
    "my_total": "-- inputs: items\nSELECT sum(amount) AS total FROM items WHERE owner_id = :auth_owner_id",
}
MUTATIONS = {"set_amount": "UPDATE items SET amount = :amount WHERE id = :id AND owner_id = :auth_owner_id AND amount = :seen"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.unsubscribe("my_total")
    device.set_online(False)
    cluster.run_sql("UPDATE items SET amount = amount * 100")
    device.run_mutation("set_amount", id=1, amount=10, seen=1 if has_trigger else 100)
    device.set_online(True)
    device.wait_until_settled()
    assert len(device.get_rejections()) == has_trigger
    device.set_online(False)
    device.subscribe("my_total")
    result = device.last_results["my_total"]
    expected = (3, 300) if has_trigger else (12, 210)
    require_promise(result["rows"][0]["total"] in expected, f"the total is of no state of the database: {result}")


run_reproducer(check)
