"""OPS-4: after a deployment under another `search_path`, an installed application's transaction runs each call under its own.

Control: the path stays.
"""

from database_support import require_verdicts, try_deploy
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, is_closed boolean NOT NULL DEFAULT false);
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text, kind text);
INSERT INTO jobs VALUES (1, 1);
"""
QUERIES = {"my_jobs": "SELECT id, is_closed FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"close_job": f"UPDATE jobs SET is_closed = true {OWN_ROW}",
             "add_note": "INSERT INTO notes (id, owner_id, body) VALUES (:id, :auth_owner_id, :body)"}
NEW_NOTE_SQL = "INSERT INTO notes (id, owner_id, body, kind) VALUES (:id, :auth_owner_id, :body, :kind)"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs", options=["--catalog", cluster.export_catalog()])
    device.set_online(False)
    device.send_request("run_transaction", calls=[{"mutation": "close_job", "args": {"id": 1}},
                                                  {"mutation": "add_note", "args": {"id": 1, "body": "done"}}])
    if has_trigger:
        cluster.run_sql("CREATE SCHEMA extensions; ALTER DATABASE postgres SET search_path = public, extensions")
    refusal = try_deploy(cluster, QUERIES, {**MUTATIONS, "add_note": NEW_NOTE_SQL})
    cluster.wait_for_nodes()
    device.set_online(True)
    require_verdicts(device)
    require_promise(cluster.run_sql("SELECT count(*) FROM notes") == "1", f"the transaction is rejected: {device.get_rejections()}")
    return refusal


run_reproducer(check)
