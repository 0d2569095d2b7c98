"""After a version conflict on one row of a table with a trigger, a batch save of three unchanged rows is applied.

Control: the three edits are calls of one transaction.
"""

import time

from harness import OWN_ROW, require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, counted int, version int NOT NULL DEFAULT 1,
                    updated_at timestamptz NOT NULL DEFAULT now());
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE INDEX ON lines (owner_id);
INSERT INTO lines (id, owner_id) SELECT n, 1 + n / 30 FROM generate_series(1, 3000) n;
ANALYZE;
"""
QUERIES = {"my_lines": "SELECT id, counted, version FROM lines WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "record_line": f"UPDATE lines SET counted = :counted, version = version + 1 {OWN_ROW} AND version = :version",
    "save_lines": """UPDATE lines SET counted = item.counted, version = lines.version + 1
                     FROM jsonb_to_recordset(:items) AS item (id int, counted int, version int)
                     WHERE lines.id = item.id AND lines.version = item.version AND lines.owner_id = :auth_owner_id""",
}
ITEMS = [{"id": row_id, "counted": 7, "version": 1} for row_id in (11, 12, 13)]
# Rows of the second before a device's oldest result count as unseen, so the seed must be older than that.
SEED_AGE_S = 3


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    time.sleep(SEED_AGE_S)
    device = cluster.open_device("my_lines")
    device.set_online(False)
    device.run_mutation("record_line", id=1, counted=3, version=1)
    if has_trigger:
        device.run_mutation("save_lines", items=ITEMS)
    else:
        device.send_request("run_transaction", calls=[{"mutation": "record_line", "args": item} for item in ITEMS])
    cluster.run_sql("UPDATE lines SET counted = 4, version = 2 WHERE id = 1")
    device.set_online(True)
    wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the verdicts")
    rejections = [(rejection["mutation"], rejection["code"], rejection["reason"]) for rejection in device.get_rejections()]
    assert rejections[0][:2] == ("record_line", "no_row"), rejections
    require_promise(len(rejections) == 1, f"a conflict on row 1 rejected the save of the unchanged rows 11, 12 and 13: {rejections[1:]}")


run_reproducer(check)
