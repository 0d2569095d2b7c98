"""The edit after a silently skipped one must overwrite no other writer, also if the function computes the key of its row in a large table.

Control: the office edits nothing, so each edit is applied.
"""

from harness import run_reproducer
from hidden_code_support import require_no_overwrite

SCHEMA = """
INSERT INTO notes SELECT n, 2, 1, repeat('x', 1000) FROM generate_series(1000, 1700) AS n;
CREATE FUNCTION edit_note(code int, seen int, new_body text) RETURNS void LANGUAGE sql AS $$
    UPDATE notes SET body = CASE WHEN revision = seen - 10 THEN new_body ELSE body END, revision = revision + (revision = seen - 10)::int
    WHERE id = code - 100 $$
"""


def check(cluster, has_trigger):
    require_no_overwrite(cluster, has_trigger, SCHEMA, {"edit_note": "-- access: public\nSELECT edit_note(:code, :seen, :body)"},
                         [("edit_note", {"code": 101, "seen": 11, "body": "second"}), ("edit_note", {"code": 101, "seen": 12, "body": "device"})])


run_reproducer(check, known_failure="the body is 'device'")
