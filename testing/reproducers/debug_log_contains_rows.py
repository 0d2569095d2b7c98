"""With MUSTER_LOG=debug or trace, a node logs no row, argument or claim.

Control: MUSTER_LOG=muster_server=debug, the manual's other example.
"""

import os

from access_support import apply_mutation, fetch_result, start_device
from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, tenant_id int NOT NULL, body text NOT NULL);
INSERT INTO notes VALUES (1, 1, 'first');
CREATE FUNCTION report_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', NEW.body; RETURN NEW; END $$;
CREATE TRIGGER report_note BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION report_note();
"""
QUERIES = {"search_notes": "SELECT id, body FROM notes WHERE tenant_id = :auth_tenant_id AND body !~ :pattern ORDER BY id"}
MUTATIONS = {"edit_note": "UPDATE notes SET body = :body WHERE id = :id AND tenant_id = :auth_tenant_id"}
MARKERS = ["MARKER_CLAIM", "MARKER_QUERY_ARGUMENT", "MARKER_WRITE_ARGUMENT", "MARKER_ROW"]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    os.environ["MUSTER_LOG"] = "trace" if has_trigger else "muster_server=debug"
    node = cluster.start_node()
    del os.environ["MUSTER_LOG"]
    device = start_device(cluster, "user1", tenant_id=1, email="MARKER_CLAIM")
    fetch_result(device, "search_notes", pattern="MARKER_QUERY_ARGUMENT")
    assert apply_mutation(device, "edit_note", id=1, body="MARKER_WRITE_ARGUMENT") is None
    cluster.run_sql("INSERT INTO notes VALUES (2, 1, 'MARKER_ROW')")
    wait_until(lambda: device.get_ids("search_notes") == [1, 2], "the device has note 2")
    log = node.log_path.read_text(errors="replace")
    logged_markers = [marker for marker in MARKERS if marker in log]
    require_promise(not logged_markers, f"the node's log contains {logged_markers}")


run_reproducer(check)
