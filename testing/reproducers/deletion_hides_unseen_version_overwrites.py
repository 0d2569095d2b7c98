"""The edit after a rejected one overwrites no other writer, if an earlier deletion has updated its row through ON DELETE SET NULL.

Control: the device deletes nothing.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, blocker_id int REFERENCES jobs ON DELETE SET NULL, revision int NOT NULL, body text);
INSERT INTO jobs VALUES (2, 1, NULL, 1, 'seed'), (1, 1, 2, 1, 'seed');
CREATE FUNCTION edit_job(job_id int, owner int, seen int, text text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE jobs SET body = text, revision = revision + 1 WHERE id = job_id AND owner_id = owner AND revision = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
"""
QUERIES = {"jobs": "SELECT id, revision, body FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"delete_job": f"DELETE FROM jobs {OWN_ROW}", "edit_job": "SELECT edit_job(:id, :auth_owner_id, :seen, :body)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    cluster.run_sql("UPDATE jobs SET body = 'office', revision = 2 WHERE id = 1")
    if has_trigger:
        device.run_mutation("delete_job", id=2)
    device.run_mutation("edit_job", id=1, seen=1, body="first")
    device.run_mutation("edit_job", id=1, seen=2, body="second")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    body = cluster.run_sql("SELECT body FROM jobs WHERE id = 1")
    require_promise(body == "office", f"the office's text is overwritten with {body!r}; the rejections are {codes}")


run_reproducer(check)
