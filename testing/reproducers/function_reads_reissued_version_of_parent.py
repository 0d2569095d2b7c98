"""After a restore, a pending call is not applied if its function compares another writer's version, in a row that it does not change.

Control: the function also changes that row.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer
from version_support import QUERIES, SCHEMA

APPROVAL_SCHEMA = """CREATE TABLE approvals (id uuid PRIMARY KEY);
CREATE FUNCTION approve_note(owner int, seen int) RETURNS void LANGUAGE sql AS
    'WITH note AS ({} WHERE owner_id = owner AND revision = seen {}) INSERT INTO approvals TABLE note'"""


def check(cluster, has_trigger):
    parts = ("SELECT id FROM notes", "") if has_trigger else ("UPDATE notes SET revision = revision + 1", "RETURNING id")
    cluster.start(f"{SCHEMA}; {APPROVAL_SCHEMA.format(*parts)}", QUERIES, {"approve_note": "SELECT approve_note(:auth_owner_id, :seen)"})
    device = cluster.open_device("notes")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("UPDATE notes SET revision = 2")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("approve_note", seen=2)
    restore_with_other_writer(cluster, backup_directory, device, "UPDATE notes SET revision = 2")
    require_promise(not cluster.run_sql("TABLE approvals"), "the device has approved a revision that it never saw")


run_reproducer(check)
