"""A backlog of 1,500 small edits, whose version guard finds its row by a UNIQUE column, must be applied.
Its dependencies must not take a frame past the node's limit.

Control: the guard finds its row by the primary key.
"""

import os

from harness import BrokenPromise, require_promise, run_reproducer, wait_until

WRITE_COUNT, JOB_COUNT = int(os.environ.get("WRITE_COUNT", "1500")), 40
SCHEMA = f"""
CREATE TABLE jobs (id bigint PRIMARY KEY, job_number bigint NOT NULL UNIQUE, owner_id int NOT NULL,
                   title text NOT NULL, revision int NOT NULL DEFAULT 0);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs SELECT n, n, 1, 'job' FROM generate_series(1, {JOB_COUNT}) n;
"""
QUERIES = {"my_jobs": "SELECT id, job_number, title, revision FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT = """UPDATE jobs SET title = :title, revision = revision + 1
WHERE {} = :job AND owner_id = :auth_owner_id AND revision = :revision"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"edit_job": EDIT.format("job_number" if has_trigger else "id")})
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    for index in range(WRITE_COUNT):
        device.run_mutation("edit_job", job=1 + index % JOB_COUNT, title=f"edit {index}", revision=index // JOB_COUNT)
    device.set_online(True)
    wait_until(lambda: device.get_status()["pending_write_count"] < WRITE_COUNT or device.get_status()["last_error"], "the first verdicts")
    device.restart()
    try:
        device.wait_until_settled()
    except AssertionError as error:
        applied_count = cluster.run_sql("SELECT sum(revision) FROM jobs")
        raise BrokenPromise(f"{error}; {applied_count} of {WRITE_COUNT} are applied, and the list is "
                            f"{device.last_results['my_jobs']['status']}") from error
    applied_count = int(cluster.run_sql("SELECT sum(revision) FROM jobs"))
    require_promise(applied_count == WRITE_COUNT, f"{applied_count} of {WRITE_COUNT} writes are applied")


run_reproducer(check)
