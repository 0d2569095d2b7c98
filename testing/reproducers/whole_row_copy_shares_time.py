"""Writes of several devices share no `now()` if a trigger copies the whole row, with its modification time, to a common table.

Control: the trigger names the columns.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer

DEVICE_COUNT, WRITE_COUNT = 16, 40
SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, step int, updated_at timestamptz);
INSERT INTO jobs SELECT n, n FROM generate_series(1, 16) n;
CREATE TABLE job_feed (LIKE jobs, UNIQUE (updated_at));
CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.updated_at := now(); RETURN new; END $$;
CREATE FUNCTION copy_job() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO job_feed SELECT {} ON CONFLICT DO NOTHING; RETURN NULL; END $$;
CREATE TRIGGER set_time BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION set_time();
CREATE TRIGGER copy_job AFTER UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION copy_job();
"""
QUERIES = {"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_step": "UPDATE jobs SET step = :step WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format("new.*" if has_trigger else "new.id, new.owner_id, new.step, new.updated_at"), QUERIES, MUTATIONS)
    devices = [cluster.open_device("my_jobs", owner_id=owner_id) for owner_id in range(1, DEVICE_COUNT + 1)]
    for device in devices:
        device.set_online(False)
        for step in range(WRITE_COUNT):
            device.run_mutation("set_step", id=device.owner_id, step=step)
    for device in devices:
        device.set_online(True)
    assert not any(map(wait_for_verdicts, devices))
    missing_count = DEVICE_COUNT * WRITE_COUNT - int(cluster.run_sql("SELECT count(*) FROM job_feed"))
    # Two transactions can begin in the same microsecond.
    require_promise(missing_count <= 3, f"{missing_count} confirmed writes have no row in the feed")


run_reproducer(check)
