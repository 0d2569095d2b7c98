"""DW3: a write in doubt is applied if its row was changed only by its own device's update by key.

A backlog updates a job with a declared trigger, and ends with a guard on a value that the device did not show.
The device loses its link before it has the verdicts, and makes an invalid and a valid edit of that job.
Control: all four writes are one backlog.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, poll_until, require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text, budget int NOT NULL, spent int NOT NULL, updated_at timestamptz,
                   CHECK (spent <= budget));
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text, revision int NOT NULL);
INSERT INTO jobs SELECT id, 1, 'job', 100, 10 FROM generate_series(1, 20) AS id;
INSERT INTO notes SELECT id, 1, 'note', 1 FROM jobs;
CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_time BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION set_time();
"""
QUERIES = {"jobs": "SELECT id, title, budget, spent FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {f"set_{column}": f"-- shared transaction: set_time\n-- no version: set_time\nUPDATE jobs SET {column} = :value {OWN_ROW}"
             for column in ["title", "budget", "spent"]}
MUTATIONS["edit_note"] = f"UPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW} AND revision = :revision"
SHARED_COMMIT_SQL = "SELECT pg_xact_commit_timestamp(jobs.xmin) = pg_xact_commit_timestamp(notes.xmin) FROM jobs JOIN notes USING (id) WHERE id = {}"


def push_without_verdicts(cluster, device, office, row_id):
    """Returns whether the two writes have shared a transaction. They do not if the row lock has lasted 0.4 s."""
    proxy = cluster.nodes[0].proxy
    office.run_sql("BEGIN; SELECT FROM jobs FOR UPDATE")
    device.set_online(True)
    wait_until(lambda: office.run_sql("SELECT count(*) FROM pg_locks WHERE NOT granted") != "0", "the push waits for the row lock")
    proxy.is_downstream_paused = True
    office.run_sql("COMMIT")
    is_committed = poll_until(lambda: office.run_sql(f"SELECT revision FROM notes WHERE id = {row_id}") == "2", 5)
    device.set_online(False)
    proxy.is_downstream_paused = False
    return is_committed and office.run_sql(SHARED_COMMIT_SQL.format(row_id)) == "t"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device, office = cluster.open_device("jobs"), cluster.database.open_session()
    for row_id in range(1, 21):
        device.set_online(False)
        device.run_mutation("set_title", id=row_id, value="renamed")
        device.run_mutation("edit_note", id=row_id, body="edited", revision=1)
        if not has_trigger or push_without_verdicts(cluster, device, office, row_id):
            break
        device.set_online(True)
        device.wait_until_settled()
    else:
        raise AssertionError("no backlog has committed as one transaction")
    device.run_mutation("set_budget", id=row_id, value=5)
    device.run_mutation("set_spent", id=row_id, value=20)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == ["23514"], f"a valid write is rejected, although the device is the only writer: {codes}")


run_reproducer(check)
