"""The edit after a silently skipped one must overwrite no other writer, also if the function updates the row with its old values.

Control: the office edits nothing, so each edit is applied.
"""

from harness import run_reproducer
from hidden_code_support import require_no_overwrite

SCHEMA = """
CREATE FUNCTION edit_note(note_id int, owner int, seen int, new_body text) RETURNS void LANGUAGE sql AS $$
    UPDATE notes SET body = CASE WHEN revision = seen THEN new_body ELSE body END, revision = revision + (revision = seen)::int
    WHERE id = note_id AND owner_id = owner $$
"""


def check(cluster, has_trigger):
    require_no_overwrite(cluster, has_trigger, SCHEMA, {"edit_note": "SELECT edit_note(:id, :auth_owner_id, :seen, :body)"},
                         [("edit_note", {"id": 1, "seen": 1, "body": "second"}), ("edit_note", {"id": 1, "seen": 2, "body": "device"})])


run_reproducer(check)
