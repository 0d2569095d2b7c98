"""After a version conflict, a device that shows a query of a view has its insert applied, which reads only a parent row that never changes.

Control: the query reads the table `notices` instead of its view, so it is not re-executed.
"""

import time
import uuid

from harness import OWN_ROW, require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notices (id int PRIMARY KEY, owner_id int NOT NULL, body text, deleted_at timestamptz);
CREATE VIEW active_notices AS SELECT id, owner_id, body FROM notices WHERE deleted_at IS NULL;
CREATE TABLE bins (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE pallets (id uuid PRIMARY KEY, owner_id int NOT NULL, bin_id int NOT NULL REFERENCES bins, label text NOT NULL, note text,
                      version int NOT NULL DEFAULT 1, UNIQUE (owner_id, label));
CREATE TABLE audit_log (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, new_row jsonb);
CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO audit_log (new_row) VALUES (to_jsonb(NEW)); RETURN NULL; END $$;
CREATE TRIGGER write_audit AFTER INSERT OR UPDATE ON pallets FOR EACH ROW EXECUTE FUNCTION write_audit();
INSERT INTO notices VALUES (1, 1, 'notice');
INSERT INTO bins VALUES (1, 1), (2, 1);
INSERT INTO pallets VALUES (gen_random_uuid(), 1, 1, 'P-1');
"""
MUTATIONS = {
    "edit_note": f"UPDATE pallets SET note = :note, version = version + 1 {OWN_ROW} AND version = :version",
    "add_pallet": """INSERT INTO pallets (id, owner_id, bin_id, label)
                     SELECT :id, :auth_owner_id, id, :label FROM bins WHERE id = :bin_id AND owner_id = :auth_owner_id""",
}
# Rows of the second before a device's oldest result count as unseen, so the seed must be older than that.
SEED_AGE_S = 5


def check(cluster, has_trigger):
    source = "active_notices WHERE" if has_trigger else "notices WHERE deleted_at IS NULL AND"
    queries = {"my_notices": f"SELECT id, body FROM {source} owner_id = :auth_owner_id ORDER BY id",
               "my_bins": "SELECT id FROM bins WHERE owner_id = :auth_owner_id ORDER BY id",
               "my_pallets": "SELECT id, bin_id, label, note, version FROM pallets WHERE owner_id = :auth_owner_id ORDER BY id"}
    cluster.start(SCHEMA, queries, MUTATIONS)
    time.sleep(SEED_AGE_S)
    device = cluster.open_device(*queries)
    device.wait_for_commits()
    device.set_online(False)
    device.run_mutation("edit_note", id=device.get_ids("my_pallets")[0], note="mine", version=1)
    device.run_mutation("add_pallet", id=str(uuid.uuid4()), bin_id=2, label="P-17")
    cluster.run_sql("UPDATE pallets SET note = 'theirs', version = version + 1")
    device.set_online(True)
    wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the verdicts")
    rejections = {rejection["mutation"]: f"{rejection['code']}: {rejection['reason']}" for rejection in device.get_rejections()}
    assert "edit_note" in rejections, rejections
    require_promise("add_pallet" not in rejections, f"add_pallet met no changed row, and was rejected as {rejections.get('add_pallet')}")


run_reproducer(check)
