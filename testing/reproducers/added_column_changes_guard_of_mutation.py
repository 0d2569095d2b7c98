"""After `ADD COLUMN`, a pending write is not confirmed without its effect.

In the mutation's subquery, `job_id` is the outer `drafts.job_id`. A migration adds a column of that name to the
subquery's table.
Control: the new column has another name.
"""


from database_support import wait_for_verdict_or_wait
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE assignments (number int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE drafts (id int PRIMARY KEY, job_id int NOT NULL REFERENCES assignments, body text NOT NULL);
INSERT INTO assignments SELECT n, n FROM generate_series(1, 50) n;
INSERT INTO drafts SELECT n, n, 'draft' FROM generate_series(1, 50) n"""
OWN_JOBS = "EXISTS (SELECT FROM assignments WHERE number = job_id AND owner_id = :auth_owner_id)"
QUERIES = {"drafts": f"-- keys: assignments\nSELECT id, body FROM drafts WHERE {OWN_JOBS} ORDER BY id"}
MUTATIONS = {"set_drafts": f"UPDATE drafts SET body = :body WHERE {OWN_JOBS}"}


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
    device.run_mutation("set_drafts", body="edited")
    cluster.run_sql(f"ALTER TABLE assignments ADD {'job_id' if has_trigger else 'other_id'} int")
    cluster.wait_for_nodes()
    device.set_online(True)
    wait_for_verdict_or_wait(device)
    status, body = device.get_status(), cluster.run_sql("SELECT body FROM drafts WHERE id = 1")
    require_promise(body == "edited" or status["pending_write_count"] or status["rejection_count"],
                    f"the write is confirmed without a rejection, and the body is {body!r}; expected 'edited'")


run_reproducer(check)
