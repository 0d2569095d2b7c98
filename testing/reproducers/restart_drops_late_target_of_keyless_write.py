"""DR3, MU7, P3: a restart keeps a reassigned row that shows a pending keyless write.

A pending `UPDATE ... WHERE priority < 15` comes to match job 2, because the office lowers its priority. The office then reassigns it,
and the device restarts offline. In the control the job matches when the write is made.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, priority int NOT NULL, status text NOT NULL DEFAULT 'open');
INSERT INTO jobs SELECT n, 1, n * 10 FROM generate_series(1, 4) n;
"""
QUERIES = {"my_jobs": "SELECT id, priority, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "set_priority": "UPDATE jobs SET priority = :priority WHERE id = :id AND owner_id = :auth_owner_id",
    "close_low_jobs": "UPDATE jobs SET status = 'closed' WHERE owner_id = :auth_owner_id AND priority < :priority",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.run_sql(f"UPDATE jobs SET priority = {20 if has_trigger else 2} WHERE id = 2")
    device, session = cluster.open_device("my_jobs"), cluster.database.open_session()
    # The lock makes the first write wait, and the keyless one behind it.
    session.run_sql("BEGIN; SELECT FROM jobs WHERE id = 4 FOR UPDATE")
    device.run_mutation("set_priority", id=4, priority=41)
    device.run_mutation("close_low_jobs", priority=15)
    device.wait_until_blocked()
    cluster.run_sql("UPDATE jobs SET priority = 2 WHERE id = 2")
    device.wait_for_commits()
    start_index = len(device.events) - 1
    assert device.list_shown_values("my_jobs", 2, "status")[-1] == "closed", device.get_rows("my_jobs")
    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id = 2")
    device.wait_for_commits()
    ids_before = device.get_ids("my_jobs")
    device.restart("--offline")
    ids_after = device.get_ids("my_jobs")
    cluster.run_sql("UPDATE jobs SET owner_id = 1 WHERE id = 2")
    session.run_sql("COMMIT")
    device.set_online(True)
    device.wait_until_settled()
    require_promise(all(2 in ids for ids in device.list_shown_ids("my_jobs", start_index)),
                    f"my_jobs had {ids_before} before an offline restart, {ids_after} after it, and {device.get_ids('my_jobs')} after the write had closed job 2")


run_reproducer(check)
