"""One user's many slow searches and slow expressions leave room for another user's moderately slow ones.

The user stays connected, with ten searches and ten lists that each take minutes. Another user of the same partition
opens a search and a list that take about 0.4 s, and therefore count as slow too.

Control: the first user opens nothing.
"""

import time

from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer
from stress_support import describe_result, poll_until

SCHEMA = """
CREATE TABLE documents (id bigint PRIMARY KEY, owner_id int NOT NULL, week int NOT NULL);
CREATE INDEX ON documents (owner_id);
INSERT INTO documents SELECT n, 1, 0 FROM generate_series(1, 4) n;
INSERT INTO documents SELECT n, 2, n % 10 FROM generate_series(5, 20000) n;
CREATE FUNCTION get_cost(id bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql
AS $$ BEGIN PERFORM pg_sleep(0.1); RETURN id; END $$;
"""
QUERIES = {
    "search": "SELECT id FROM documents WHERE owner_id = :auth_owner_id AND get_cost(id) = :week ORDER BY id",
    "costs": "SELECT id, get_cost(id) AS cost FROM documents WHERE owner_id = :auth_owner_id AND week = :week ORDER BY id",
}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    cluster.start_node(partition_count=1)
    other = cluster.open_device(owner_id=2)
    for query in QUERIES if has_trigger else []:
        for week in range(10):
            other.send_request("subscribe", query=query, args={"week": week})
    time.sleep(5)
    device = cluster.open_device()
    for query in QUERIES:
        device.subscribe(query, week=0)
    for query in QUERIES:
        is_settled = poll_until(lambda query=query: not device.find_difference(query), SETTLE_TIMEOUT_S)
        require_promise(is_settled, f"after {SETTLE_TIMEOUT_S} s, {query} is {describe_result(device.last_results[query])}")


run_reproducer(check)
