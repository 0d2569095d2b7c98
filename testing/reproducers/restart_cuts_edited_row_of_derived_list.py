"""DR11, DR3, P3: a restart keeps an edited row beyond the LIMIT of a list that is derived from a large set.

The device edits jobs 3 and 2 while its writes wait. Between the two edits, the office moves another job to the top.
Control: the owner has 100 jobs in place of 10,100, so the parent is a list.
"""

from harness import require_promise, run_reproducer, wait_until
from results_finds_support import OWN

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, rank int NOT NULL);
INSERT INTO jobs SELECT n, 1, 'job', n FROM generate_series(1, {job_count}) AS n;
"""
QUERIES = {"my_jobs": f"SELECT id, title, rank FROM jobs WHERE {OWN}", "top_jobs": "SELECT id, title, rank FROM my_jobs ORDER BY rank, id LIMIT 3"}
MUTATIONS = {"rename_job": f"UPDATE jobs SET title = :title WHERE id = :id AND {OWN}"}


def check_restart(cluster, has_trigger):
    cluster.start(SCHEMA.format(job_count=10_100 if has_trigger else 100), QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("top_jobs")
    device.wait_for_commits()
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM jobs WHERE id = 3 FOR UPDATE")
    device.run_mutation("rename_job", id=3, title="edited")
    cluster.run_sql("UPDATE jobs SET rank = 0 WHERE id = 50")
    wait_until(lambda: device.get_ids("top_jobs") == [50, 1, 2, 3], lambda: f"top_jobs has {device.get_ids('top_jobs')}")
    device.set_online(False)
    device.run_mutation("rename_job", id=2, title="edited")
    device.wait_until_idle()
    earlier_ids = device.get_ids("top_jobs")
    device.restart("--offline")
    device.wait_for_status("top_jobs", "stale")
    device.wait_until_idle()
    assert device.get_status()["pending_write_count"] == 2
    require_promise(device.get_ids("top_jobs") == earlier_ids, f"top_jobs had {earlier_ids}, and has {device.get_ids('top_jobs')} after a restart")


run_reproducer(check_restart)
