"""Regression test: after an unrelated claim changes, a device's writes are never applied if a trigger has dynamic SQL and many literals.

Control: the trigger has few literals.
"""

import hashlib

from access_support import create_token, is_true_within
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, note text);
CREATE TABLE jobs_history (description text);
INSERT INTO jobs VALUES (1, 1);
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN EXECUTE format('INSERT INTO %I VALUES ($1)', TG_TABLE_NAME || '_history') USING CASE new.note {} END; RETURN NULL; END $$;
CREATE TRIGGER record_history AFTER UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION record_history()"""
QUERIES = {"my_jobs": "SELECT id, note FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_note": "UPDATE jobs SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}
BRANCH_COUNT = 2500


def check(cluster, has_trigger):
    codes = [hashlib.sha256(b"%d" % index).hexdigest()[:12] for index in range(BRANCH_COUNT if has_trigger else 1)]
    node = cluster.start(SCHEMA.format(" ".join(f"WHEN '{own}' THEN 'fault_{own}'" for own in codes)), QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs", token=create_token(cluster, "user1", owner_id=1, shift=1))
    device.set_online(False)
    device.run_mutation("set_note", id=1, note="valid")
    device.send_request("set_token", token=create_token(cluster, "user1", owner_id=1, shift=2))
    device.set_online(True)
    is_applied = is_true_within(lambda: cluster.run_sql("SELECT note FROM jobs"), 30)
    require_promise(is_applied, f"the write is not applied: {device.get_status()['last_error']}; {node.log_path.read_text()[-300:]}")


run_reproducer(check)
