"""A restore does not undo `muster retire`, so an old application does not get the rows that the new version excludes.

The node remembers the retirement, and the file of `muster revocations` repeats it for one with an empty disk.
Control: the backup is taken after the retirement.
"""

import json
import shutil
import time

from harness import require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, restore_base_backup, run_muster

SCHEMA = """
CREATE TABLE documents (id int PRIMARY KEY, owner_id int NOT NULL, is_confidential boolean NOT NULL);
INSERT INTO documents VALUES (1, 1, false);
"""
SQL = "SELECT id FROM documents WHERE owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"my_documents": SQL}, {})
    device = cluster.open_device("my_documents", options=("--catalog", cluster.export_catalog()))
    catalog_id = json.loads(run_muster(cluster, "definitions", "--json"))[0]["id"]
    run_muster(cluster, "deploy", cluster.write_application({"my_documents": SQL + " AND NOT is_confidential"}, {}), "--keep-old")
    early_backup = create_base_backup(cluster, "early_backup")
    run_muster(cluster, "retire", catalog_id, "--unused-days", 0)
    device.wait_for_status("my_documents", "error")
    revocations_path = cluster.directory / "revocations.json"
    revocations_path.write_text(run_muster(cluster, "revocations"))
    late_backup = create_base_backup(cluster, "late_backup")
    restore_base_backup(cluster, early_backup if has_trigger else late_backup)
    cluster.run_sql("INSERT INTO documents VALUES (2, 1, true)")
    time.sleep(15)
    result = device.last_results["my_documents"]
    require_promise(2 not in device.get_ids("my_documents"), f"the retired query is {result['status']} with {result['rows']}")

    node = cluster.nodes[0]
    node.stop()
    shutil.rmtree(node.directory / "cache")
    run_muster(cluster, "restore", "--revocations", revocations_path)
    node.start()
    device.restart()
    wait_until(lambda: device.last_results["my_documents"]["status"] in ("current", "error"), "a result or an error")
    require_promise(device.last_results["my_documents"]["status"] == "error", "a node with an empty disk serves the retired query")
    run_muster(cluster, "deploy", cluster.write_application({"my_documents": SQL}, {}), "--keep-old")
    device.restart()
    device.wait_until_settled()


run_reproducer(check)
