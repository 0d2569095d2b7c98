"""One user's slow delegated expressions stop no other list that is sorted under a collation.

One user opens two lists that select an IMMUTABLE function which takes 50 ms per row. Another user reconnects with a
five-row list ordered by an ICU text column, which must settle.

Control: the first user opens one such list instead of two.
"""

import time

from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer
from stress_support import poll_until

SCHEMA = """
CREATE TABLE customers (id bigint PRIMARY KEY, owner_id int NOT NULL, name text COLLATE "en-x-icu" NOT NULL);
INSERT INTO customers SELECT n, 1, 'Customer ' || n FROM generate_series(1, 5) n;
CREATE TABLE routes (id bigint PRIMARY KEY, owner_id int NOT NULL, week int NOT NULL, stop_count int NOT NULL);
INSERT INTO routes SELECT n, 2, n % 2, n FROM generate_series(1, 2000) n;
CREATE FUNCTION estimate_cost(stop_count int) RETURNS int IMMUTABLE LANGUAGE plpgsql
AS $$ BEGIN PERFORM pg_sleep(0.05); RETURN stop_count; END $$;
"""
QUERIES = {
    "customers": "SELECT id, name FROM customers WHERE owner_id = :auth_owner_id ORDER BY name, id",
    "route_costs": "SELECT id, stop_count, estimate_cost(stop_count) AS cost FROM routes WHERE owner_id = :auth_owner_id AND week = :week",
}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    cluster.start_node(partition_count=2)
    device = cluster.open_device("customers")
    device.set_online(False)
    other = cluster.open_device(owner_id=2)
    for week in range(2 if has_trigger else 1):
        other.send_request("subscribe", query="route_costs", args={"week": week})
        time.sleep(1)
    cluster.run_sql("BEGIN; INSERT INTO customers VALUES (6, 1, 'Another'); UPDATE customers SET owner_id = 9 WHERE id = 1; COMMIT")
    device.set_online(True)
    start_time = time.monotonic()
    is_settled = poll_until(lambda: not device.find_difference("customers"), SETTLE_TIMEOUT_S + 5)
    require_promise(is_settled, f"{SETTLE_TIMEOUT_S + 5} s after reconnecting, {device.find_difference('customers')}"
                    f"with the ids {device.get_ids('customers')}; expected [6, 2, 3, 4, 5]")
    return f"settled in {time.monotonic() - start_time:.1f} s"


run_reproducer(check)
