"""A delete that a rule turns into an update is always rejected as `no_row` and rolled back, and `muster check` gives no warning.

In psql, the same statement marks the row as deleted. The manual documents the row count and `-- rows: any`, which also
removes the guard. A warning or an error of `muster check` that names the mutation counts as correct.

Control: the mutation has `-- rows: any`.
"""

import subprocess

from database_support import list_rejection_codes, require_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, deleted_at timestamptz);
CREATE INDEX ON notes (owner_id);
CREATE RULE mark_deleted AS ON DELETE TO notes DO INSTEAD UPDATE notes SET deleted_at = now() WHERE id = OLD.id;
INSERT INTO notes VALUES (1, 1), (2, 1);
DELETE FROM notes WHERE id = 2;
"""
QUERIES = {"my_notes": "SELECT id FROM notes WHERE owner_id = :auth_owner_id AND deleted_at IS NULL ORDER BY id"}


def check(cluster, has_trigger):
    annotation = "" if has_trigger else "-- rows: any\n"
    mutations = {"delete_note": f"{annotation}DELETE FROM notes WHERE id = :id AND owner_id = :auth_owner_id"}
    cluster.start_database(SCHEMA)
    result = subprocess.run(["muster", "check", cluster.write_application(QUERIES, mutations), "--database-url", cluster.database.url],
                            capture_output=True, text=True, check=False)
    if "delete_note" in result.stderr:
        return f"(reported: {result.stderr[:300]})"
    cluster.deploy_application(QUERIES, mutations)
    cluster.start_node()
    device = cluster.open_device(*QUERIES)
    device.run_mutation("delete_note", id=1)
    require_verdicts(device)
    marked_ids = cluster.run_sql("SELECT id FROM notes WHERE deleted_at IS NOT NULL ORDER BY id").split()
    require_promise(marked_ids == ["1", "2"],
                    f"psql deleted row 2 and the device row 1; the marked rows are {marked_ids}; the rejections are {list_rejection_codes(device)}")


run_reproducer(check)
