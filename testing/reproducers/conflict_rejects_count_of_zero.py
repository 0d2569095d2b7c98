"""After a conflict on another row, an edit with declared triggers and a valid version is applied, whichever count it stores.

Control: the edit stores 5.
"""

import time

from harness import OWN_ROW, require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, counted numeric(10, 2) CHECK (counted >= 0), remark text,
                    version int NOT NULL DEFAULT 1, updated_at timestamptz NOT NULL DEFAULT now());
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE TABLE audit_log (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, new_row jsonb);
CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO audit_log (new_row) VALUES (to_jsonb(NEW)); RETURN NULL; END $$;
CREATE TRIGGER write_audit AFTER UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION write_audit();
INSERT INTO lines (id, owner_id) VALUES (1, 1), (2, 1);
"""
QUERIES = {"my_lines": "SELECT id, counted, remark, version FROM lines WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"record_line": f"-- no version: set_updated_at, write_audit\nUPDATE lines SET counted = :counted, version = version + 1 {OWN_ROW} AND version = :version"}
# Rows of the second before a device's oldest result count as unseen, so the seed must be older than that.
SEED_AGE_S = 3


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    time.sleep(SEED_AGE_S)
    device = cluster.open_device("my_lines")
    device.set_online(False)
    counted = 0 if has_trigger else 5
    device.run_mutation("record_line", id=1, counted=3, version=1)
    device.run_mutation("record_line", id=2, counted=counted, version=1)
    cluster.run_sql("UPDATE lines SET counted = 4, version = 2 WHERE id = 1; UPDATE lines SET remark = 'top shelf' WHERE id = 2")
    device.set_online(True)
    wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the verdicts")
    rejections = {rejection["args"]["id"]: f"{rejection['code']}: {rejection['reason']}" for rejection in device.get_rejections()}
    assert 1 in rejections, rejections
    require_promise(2 not in rejections, f"counted = {counted} with the current version of row 2 was rejected as {rejections.get(2)}")


run_reproducer(check)
