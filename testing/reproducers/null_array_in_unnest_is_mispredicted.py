"""TY7, MU7: the pending value of `x IN (SELECT unnest(array))` for a NULL array is false, predicted or unknown.

Control: the array is empty.
"""

from harness import require_promise, run_reproducer

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, is_urgent boolean, status text NOT NULL DEFAULT 'open');
INSERT INTO jobs (id, owner_id, is_urgent) VALUES (1, 1, true)"""
QUERIES = {"jobs": "SELECT id, is_urgent, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
           "routine_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id AND NOT is_urgent ORDER BY id"}
MUTATIONS = {"classify_job": "UPDATE jobs SET is_urgent = status IN (SELECT unnest(:statuses::text[])) WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("classify_job", id=1, statuses=None if has_trigger else [])
    device.wait_until_idle()
    offline = dict(device.last_results)
    device.set_online(True)
    device.wait_until_settled()
    for query, result in offline.items():
        is_exact = not result["is_awaiting_confirmation"] and not any(row["unknown_columns"] + row["predicted_columns"] for row in result["pending_rows"])
        require_promise(not is_exact or result["rows"] == device.get_rows(query), f"{query} was exactly {result['rows']}; expected {device.get_rows(query)}")


run_reproducer(check)
