"""WR12: after `timestamp` becomes `timestamptz`, a pending write from an array stores the instant that the same scalar write does.

Control: the database's time zone is UTC.
"""

from database_support import wait_for_verdict_or_wait
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, started_at timestamp);
INSERT INTO visits VALUES (1, 1), (2, 1);
"""
QUERIES = {"my_visits": "SELECT id FROM visits WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "start_visit": f"UPDATE visits SET started_at = :time::timestamp {OWN_ROW}",
    "start_visits": "UPDATE visits SET started_at = item.started_at FROM unnest(:ids::int[], :times::timestamp[]) AS item (id, started_at) "
                    "WHERE visits.id = item.id AND visits.owner_id = :auth_owner_id",
}
TIME = "2030-01-01T10:00:00"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS, timezone="America/New_York" if has_trigger else "UTC")
    device = cluster.open_device("my_visits")
    device.set_online(False)
    device.run_mutation("start_visit", id=1, time=TIME)
    device.run_mutation("start_visits", ids=[2], times=[TIME])
    cluster.run_sql("ALTER TABLE visits ALTER started_at TYPE timestamptz USING started_at AT TIME ZONE 'UTC'")
    cluster.wait_for_nodes()
    device.set_online(True)
    wait_for_verdict_or_wait(device)
    times = cluster.run_sql("SELECT (started_at AT TIME ZONE 'UTC')::time FROM visits WHERE started_at IS NOT NULL ORDER BY id").split()
    require_promise(set(times) == {"10:00:00"} and not device.get_rejections(), f"both writes had 10:00, and the rows have {times} in UTC")


run_reproducer(check)
