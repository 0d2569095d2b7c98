"""P4: a query fails if its function reads a table that the declaration lacks, also in a subtransaction that is rolled back.

Control: the table is declared.
"""

from access_support import fetch_result
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE rates (id int PRIMARY KEY, rate int NOT NULL);
INSERT INTO items VALUES (1, 1);
CREATE FUNCTION get_rate(item_id int) RETURNS int LANGUAGE plpgsql STABLE AS $$
DECLARE result int;
BEGIN
    SELECT rate INTO STRICT result FROM rates WHERE id = item_id;
    RETURN result;
EXCEPTION WHEN no_data_found THEN RETURN 0;
END $$;
"""


def check(cluster, has_trigger):
    cluster.access = f"function: get_rate reads {'nothing' if has_trigger else 'rates'}"
    cluster.start(SCHEMA, {"items": "SELECT id, get_rate(id) AS rate FROM items WHERE owner_id = :auth_owner_id"}, {})
    device = cluster.open_device()
    result = fetch_result(device, "items")
    if has_trigger:
        require_promise("a function reads public.rates" in result.get("message", ""), f"no node follows rates, and the result is {result}")
    else:
        cluster.run_sql("INSERT INTO rates VALUES (1, 19)")
        device.wait_until_settled()


run_reproducer(check)
