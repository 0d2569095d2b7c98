"""The slow fetches of a device that has left block no other query, and the node ends their statements.

One user opens three slow searches, closes them and exits. Another user's query that takes about 0.4 s, and therefore
counts as slow too, must settle.

Control: the first user opens two searches.
"""

import time

from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer
from stress_support import describe_result, poll_until

SCHEMA = """
CREATE TABLE documents (id bigint PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
CREATE INDEX ON documents (owner_id);
INSERT INTO documents SELECT n, CASE WHEN n <= 40 THEN 1 ELSE 2 END, 'text ' || n FROM generate_series(1, 10000) n;
CREATE FUNCTION is_match(body text, term text) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
AS $$ BEGIN PERFORM pg_sleep(0.01); RETURN body = term; END $$;
"""
QUERIES = {"search": "SELECT id, body FROM documents WHERE owner_id = :auth_owner_id AND is_match(body, :term) ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    cluster.start_node(partition_count=2)
    other = cluster.open_device(owner_id=2)
    for term in ["a", "ab", "abc"][:3 if has_trigger else 2]:
        other.subscribe("search", term=term)
        time.sleep(0.5)
        other.unsubscribe("search")
    time.sleep(1)
    other.stop()
    device = cluster.open_device()
    device.subscribe("search", term="text 7")
    start_time = time.monotonic()
    is_current = poll_until(lambda: device.last_results["search"]["status"] == "current", SETTLE_TIMEOUT_S + 5)
    require_promise(is_current, f"after {SETTLE_TIMEOUT_S + 5} s, the only subscribed query of the node is "
                    f"{describe_result(device.last_results['search'])}")
    detail = f"current after {time.monotonic() - start_time:.1f} s"
    sql = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%is_match%' AND pid <> pg_backend_pid()"
    require_promise(poll_until(lambda: cluster.run_sql(sql) == "0", SETTLE_TIMEOUT_S), "the closed searches still run")
    return detail


run_reproducer(check)
