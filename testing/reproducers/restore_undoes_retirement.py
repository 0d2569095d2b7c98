"""A restore silently undoes `muster retire`, so an old application gets the rows again that the new version excludes.

The operator does not repeat the retirement, which step 2 of docs/restores.md asks for.
Control: the backup is taken after the retirement.
"""

import json
import time

from harness import require_promise, run_reproducer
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
    late_backup = create_base_backup(cluster, "late_backup")
    restore_base_backup(cluster, early_backup if has_trigger else late_backup)
    cluster.run_sql("INSERT INTO documents VALUES (2, 1, true)")
    time.sleep(15)
    result = device.last_results["my_documents"]
    require_promise(2 not in device.get_ids("my_documents"), f"the retired query is {result['status']} with {result['rows']}")


run_reproducer(check, known_failure="the retired query is")
