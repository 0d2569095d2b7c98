"""The edit after a rejected one overwrites no other writer, if an earlier write has moved its row to another partition.

Control: the device moves nothing.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int, owner_id int NOT NULL, status text, revision int NOT NULL, body text, PRIMARY KEY (id, status)) PARTITION BY LIST (status);
CREATE TABLE open_jobs PARTITION OF jobs FOR VALUES IN ('open');
CREATE TABLE other_jobs PARTITION OF jobs DEFAULT;
INSERT INTO jobs VALUES (1, 1, 'open', 1, 'seed');
CREATE FUNCTION close_job(job_id int, owner int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE jobs SET status = 'done' WHERE id = job_id AND owner_id = owner; END $$;
CREATE FUNCTION edit_job(job_id int, owner int, seen int, text text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE jobs SET body = text, revision = revision + 1 WHERE id = job_id AND owner_id = owner AND revision = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
"""
QUERIES = {"jobs": "SELECT id, revision, body FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"close_job": "SELECT close_job(:id, :auth_owner_id)", "edit_job": "SELECT edit_job(:id, :auth_owner_id, :seen, :body)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    cluster.run_sql("UPDATE jobs SET body = 'office', revision = 2 WHERE id = 1")
    if has_trigger:
        device.run_mutation("close_job", id=1)
    device.run_mutation("edit_job", id=1, seen=1, body="first")
    device.run_mutation("edit_job", id=1, seen=2, body="second")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    body = cluster.run_sql("SELECT body FROM jobs WHERE id = 1")
    require_promise(body == "office", f"the office's text is overwritten with {body!r}; the rejections are {codes}")


run_reproducer(check)
