"""P3, DR1 and DR8: a row leaves only by proof, never disappears and reappears, and "a restart changes no row" (display-rules.md).

A list is closed, and the office then raises job 1's priority from 10 to 90, which another list receives. Offline, the user closes the
jobs with a priority below 15. Both lists rightly keep job 1. After a restart, the application opens the older list first.
Control: after the restart, the newer list is opened first.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, priority int NOT NULL, status text NOT NULL DEFAULT 'open');
INSERT INTO jobs SELECT n, 1, n * 10 FROM generate_series(1, 3) n;
"""
QUERIES = {
    "my_jobs": "SELECT id, priority, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
    "open_jobs": "SELECT id, priority FROM jobs WHERE owner_id = :auth_owner_id AND status = 'open' ORDER BY id",
}
MUTATIONS = {"close_low_jobs": "UPDATE jobs SET status = 'closed' WHERE owner_id = :auth_owner_id AND priority < :priority"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs", "open_jobs")
    device.unsubscribe("open_jobs")
    device.wait_for_commits()
    cluster.run_sql("UPDATE jobs SET priority = 90 WHERE id = 1")
    device.wait_until_settled()
    device.set_online(False)
    device.subscribe("open_jobs")
    device.run_mutation("close_low_jobs", priority=15)
    assert device.get_ids("open_jobs") == [1, 2, 3], device.last_results
    start_index = len(device.events)
    device.subscriptions = {name: {} for name in (["open_jobs", "my_jobs"] if has_trigger else ["my_jobs", "open_jobs"])}
    device.restart("--offline")
    device.wait_until_idle()
    offline_rows = device.get_rows("my_jobs")
    device.set_online(True)
    device.wait_until_settled()
    shown_ids = device.list_shown_ids("open_jobs", start_index)
    require_promise(all(1 in ids for ids in shown_ids), f"after the restart, open_jobs showed {shown_ids}, while my_jobs had {offline_rows[0]}")


run_reproducer(check)
