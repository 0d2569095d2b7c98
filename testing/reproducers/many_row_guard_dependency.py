"""The edit after a rejected one overwrites no other writer, also if its statement may affect any number of rows.

The first edit is rejected for its second statement. Control: the edit must affect one row.
"""

from guard_support import QUERIES, SCHEMA
from harness import require_promise, run_reproducer

EDIT_SQL = """-- access: public
-- rows: {}
UPDATE notes SET body = 'edit', revision = revision + 1 WHERE owner_id = :auth_owner_id AND revision = :seen;
INSERT INTO versions VALUES (1, :seen + 1)"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"edit_notes": EDIT_SQL.format("any" if has_trigger else "one")})
    device = cluster.open_device("all_notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'other writer', revision = 2; INSERT INTO versions VALUES (1, 2)")
    for seen in (1, 2):
        device.run_mutation("edit_notes", seen=seen)
    device.set_online(True)
    device.wait_until_settled()
    require_promise(device.get_rows("all_notes")[0]["body"] == "other writer", "the second edit overwrote the other writer")


run_reproducer(check)
