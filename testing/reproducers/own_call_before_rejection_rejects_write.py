"""Of the calls A, B (a conflict) and A, the third must be applied, because only its own device has changed that row.

Control: the conflict comes first.
"""

from harness import require_promise, run_reproducer
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA, push_writes

SCHEMA = """
CREATE FUNCTION edit_note(note_id int, owner int, seen int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE notes SET revision = revision + 1 WHERE id = note_id AND owner_id = owner AND revision = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF;
END $$;
"""


def check(cluster, has_trigger):
    cluster.start(NOTE_SCHEMA + SCHEMA, NOTE_QUERIES, {"edit_note": "SELECT edit_note(:id, :auth_owner_id, :seen)"})
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '2 s' FROM muster.position_times", "t")
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET revision = 2 WHERE id = 1")
    edits = [(2, 1), (1, 1), (2, 2)] if has_trigger else [(1, 1), (2, 1), (2, 2)]
    codes = push_writes(device, [("edit_note", {"id": note_id, "seen": seen}) for note_id, seen in edits])
    require_promise(codes == ["P0001"], f"the rejections are {codes}; expected only P0001")


run_reproducer(check)
