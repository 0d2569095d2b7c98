"""A write in doubt is decided, also if a sequence makes its trigger read other rows in each run.

Control: no write is rejected, so none is traced.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text CHECK (title <> ''), reviewer_id int);
CREATE TABLE reviewers (id int PRIMARY KEY);
INSERT INTO reviewers VALUES (1), (2), (3);
CREATE SEQUENCE turns;
CREATE FUNCTION assign_reviewer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.reviewer_id := (SELECT id FROM reviewers ORDER BY id OFFSET nextval('turns') % 3 LIMIT 1); RETURN NEW; END $$;
CREATE TRIGGER assign_reviewer BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION assign_reviewer();
"""
QUERIES = {"jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"create_job": "INSERT INTO jobs (id, owner_id, title) VALUES (:id, :auth_owner_id, :title)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    device.run_mutation("create_job", id=1, title="" if has_trigger else "Boiler")
    device.run_mutation("create_job", id=2, title="Pump")
    device.set_online(True)

    def is_repeating():
        return device.get_status()["blocked_write"] and int(cluster.run_sql("SELECT last_value FROM turns")) > 12
    wait_until(lambda: device.get_status()["pending_write_count"] == 0 or is_repeating(), "the write is decided or repeated")
    blocked_write = device.get_status()["blocked_write"]
    require_promise(not blocked_write, f"the valid write waits: {blocked_write}")
    assert len(wait_for_verdicts(device)) == has_trigger, device.get_rejections()


run_reproducer(check)
