"""Regression test: a pending write that reads no changed claim is `claims_changed`, if its table has a generic history trigger.

An unrelated table with the same suffix has a default that reads the claim. Control: that table has another suffix.
"""

from access_support import create_token, wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE job (id int PRIMARY KEY, owner_id int NOT NULL, note text);
CREATE TABLE job_history (LIKE job);
CREATE TABLE {} (id int PRIMARY KEY, depot_id int DEFAULT (current_setting('request.jwt.claims')::json ->> 'depot_id')::int);
INSERT INTO job VALUES (1, 1);
CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN EXECUTE format('INSERT INTO %I SELECT ($1).*', TG_TABLE_NAME || '_history') USING old; RETURN NULL; END $$;
CREATE TRIGGER record_history AFTER UPDATE ON job FOR EACH ROW EXECUTE FUNCTION record_history()"""
QUERIES = {"my_jobs": "SELECT id, note FROM job WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_note": "UPDATE job SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format("stock_history" if has_trigger else "stock_moves"), QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs", token=create_token(cluster, "user1", owner_id=1, depot_id=3))
    device.set_online(False)
    device.run_mutation("set_note", id=1, note="valid")
    device.send_request("set_token", token=create_token(cluster, "user1", owner_id=1, depot_id=4))
    device.set_online(True)
    codes = [own["code"] for own in wait_for_verdicts(device)]
    require_promise(not codes, f"a write that reads no changed claim is rejected: {codes}")


run_reproducer(check)
