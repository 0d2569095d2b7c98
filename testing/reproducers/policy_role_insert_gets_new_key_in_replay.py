"""A row that a policy's role inserts with a random key gets that key again, so the later writes to it return.

The role cannot read `feedback`. Control: the device chooses the keys.
"""

import uuid

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

OWNER_SQL = "owner_id = (current_setting('request.jwt.claims', true)::jsonb ->> 'owner_id')::int"
SCHEMA = f"""
CREATE ROLE member;
CREATE TABLE notes (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), owner_id int NOT NULL, body text NOT NULL);
CREATE TABLE feedback (LIKE notes INCLUDING ALL);
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
ALTER TABLE feedback ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON notes USING ({OWNER_SQL});
CREATE POLICY own ON feedback FOR INSERT WITH CHECK ({OWNER_SQL});
GRANT ALL ON notes TO member;
GRANT INSERT ON feedback TO member;
"""
QUERIES = {"my_notes": "-- policies of: member\nSELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
ROWS_SQL = "TABLE notes; TABLE feedback"


def check(cluster, has_trigger):
    column, value, key = ("", "", {}) if has_trigger else ("id, ", ":id, ", {"id": str(uuid.uuid4())})
    mutations = {f"add_{table}": f"INSERT INTO {table} ({column}owner_id, body) VALUES ({value}:auth_owner_id, 'new')"
                 for table in ("notes", "feedback")}
    mutations["edit_note"] = "UPDATE notes SET body = :body WHERE id = :id"
    cluster.start(SCHEMA, QUERIES, {name: f"-- policies of: member\n{sql}" for name, sql in mutations.items()})
    device = cluster.open_device("my_notes")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("add_notes", **key)
    device.run_mutation("add_feedback", **key)
    device.wait_until_settled()
    device.run_mutation("edit_note", id=device.get_ids("my_notes")[0], body="edited")
    device.wait_until_settled()
    device.assert_no_rejection()
    expected = cluster.run_sql(ROWS_SQL)
    restore_with_other_writer(cluster, backup_directory, device, "SELECT")
    rows = cluster.run_sql(ROWS_SQL)
    require_promise(rows == expected, f"the rows are {rows!r}, expected {expected!r}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
