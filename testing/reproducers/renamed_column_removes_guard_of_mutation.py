"""After a migration renames a column of a subquery, a deployed mutation does not reach other users' rows.

PostgreSQL would resolve the name to the outer `drafts.job_id`, which makes the restriction true for all rows.
Control: no migration.
"""


from database_support import wait_for_verdict_or_wait
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE assignments (job_id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE drafts (id int PRIMARY KEY, job_id int NOT NULL REFERENCES assignments, body text NOT NULL);
INSERT INTO assignments SELECT n, n FROM generate_series(1, 50) n;
INSERT INTO drafts SELECT n, n, 'draft' FROM generate_series(1, 50) n"""
OWN_JOBS = "job_id IN (SELECT job_id FROM assignments WHERE owner_id = :auth_owner_id)"
QUERIES = {"drafts": f"-- keys: assignments\nSELECT id, body FROM drafts WHERE {OWN_JOBS} ORDER BY id"}
MUTATIONS = {"clear_drafts": f"DELETE FROM drafts WHERE {OWN_JOBS}"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    try:
        cluster.deploy_application(QUERIES, MUTATIONS)
    except AssertionError as error:
        if "job_id" in str(error):
            return f"(the deployment is refused: {error})"
        raise
    cluster.start_node()
    device = cluster.open_device("drafts")
    device.set_online(False)
    device.run_mutation("clear_drafts")
    if has_trigger:
        cluster.run_sql("ALTER TABLE assignments RENAME job_id TO id_of_job")
    cluster.wait_for_nodes()
    device.set_online(True)
    wait_for_verdict_or_wait(device)
    row_count = int(cluster.run_sql("SELECT count(*) FROM drafts WHERE job_id <> 1"))
    status = device.get_status()
    require_promise(row_count == 49, f"the write of user 1 deleted {49 - row_count} of the other users' 49 drafts; "
                                     f"blocked_write is {status['blocked_write']}, and rejection_count is {status['rejection_count']}")


run_reproducer(check)
