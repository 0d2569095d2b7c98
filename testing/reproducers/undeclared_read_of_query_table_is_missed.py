"""P2: a result is not `current` with an old value if its function reads other rows of the query's own table without a declaration.

Each new minute runs the query again, which can hide one change, so there are several. Control: the table is declared.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, price int NOT NULL);
INSERT INTO items VALUES (1, 1, 0), (2, 2, 0);
CREATE FUNCTION get_top_price() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT max(price) FROM items); END';
"""
CHANGE_COUNT = 5


def check(cluster, has_trigger):
    cluster.access = f"function: get_top_price reads {'nothing' if has_trigger else 'items'}"
    cluster.start(SCHEMA, {"items": "SELECT id, get_top_price() AS top_price FROM items WHERE owner_id = :auth_owner_id"}, {})
    device = cluster.open_device("items")
    for price in range(1, CHANGE_COUNT + 1):
        cluster.run_sql(f"UPDATE items SET price = {price} WHERE id = 2")
        device.wait_for_commits()
        result = device.last_results["items"]
        require_promise(result["status"] == "error" or result["rows"][0]["top_price"] == price, f"the result is outdated: {result}")


run_reproducer(check)
