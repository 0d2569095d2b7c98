"""A row that a pending `quantity - :amount` brings into a list has the newest values on the device.

Another list has a newer confirmed copy than the write's image, and both `current` lists must show the same quantity
and bin. A row lock keeps the write pending after the reconnect.

Control: the part is below its reorder level before the write too, so both memberships have it.
"""


from harness import require_promise, run_reproducer
from offline_support import format_result

SCHEMA = """
CREATE TABLE stock (id bigint PRIMARY KEY, owner_id int NOT NULL, bin text NOT NULL, quantity int NOT NULL, reorder_level int NOT NULL);
CREATE INDEX ON stock (owner_id);
INSERT INTO stock VALUES (1, 1, 'A1', 12, {reorder_level});
"""
SELECT = "SELECT id, bin, quantity, reorder_level FROM stock WHERE owner_id = :auth_owner_id"
QUERIES = {"all_stock": f"{SELECT} ORDER BY id", "low_stock": f"{SELECT} AND quantity < reorder_level ORDER BY id"}
MUTATIONS = {"use_part": "UPDATE stock SET quantity = quantity - :amount WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(reorder_level=10 if has_trigger else 20), QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("use_part", id=1, amount=5)
    cluster.run_sql("UPDATE stock SET quantity = 10, bin = 'B7'")
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM stock FOR UPDATE")
    device.set_online(True)
    for query in QUERIES:
        device.wait_for_status(query, "current")
    device.wait_until_blocked()
    device.wait_for_commits()
    assert device.get_status()["pending_write_count"] == 1
    all_stock, low_stock = (device.last_results[query] for query in QUERIES)
    assert [(row["bin"], row["quantity"]) for row in all_stock["rows"]] == [("B7", 5)]
    require_promise(low_stock["rows"] == all_stock["rows"],
                    f"all_stock has {format_result(all_stock)}, and low_stock has {format_result(low_stock)}")


run_reproducer(check)
