"""The edit after one that undeclared code has silently skipped overwrites no other writer.

Control: the office edits nothing, so each edit is applied.
"""

from harness import OWN_ROW, run_cases
from hidden_code_support import require_no_overwrite

EDITS = [("edit_note", {"id": 1, "seen": 1, "body": "second"}), ("edit_note", {"id": 1, "seen": 2, "body": "device"})]


def check_trigger(cluster, has_trigger, action):
    require_no_overwrite(cluster, has_trigger, f"""
        ALTER TABLE notes ADD seen int;
        CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF NEW.seen <> OLD.revision THEN {action}; END IF;
            NEW.revision := OLD.revision + 1; RETURN NEW; END $$;
        CREATE TRIGGER check_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION check_revision()""",
        {"edit_note": f"UPDATE notes SET body = :body, seen = :seen {OWN_ROW}"}, EDITS)


def trigger_returns_old_row(cluster, has_trigger):
    check_trigger(cluster, has_trigger, "RETURN OLD")


def trigger_keeps_text(cluster, has_trigger):
    check_trigger(cluster, has_trigger, "NEW.body := OLD.body; RETURN NEW")


def function_returns_false(cluster, has_trigger):
    require_no_overwrite(cluster, has_trigger, """
        CREATE FUNCTION edit_note(note_id int, owner int, seen int, new_body text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
            UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND owner_id = owner AND revision = seen;
            RETURN FOUND; END $$""", {"edit_note": "SELECT edit_note(:id, :auth_owner_id, :seen, :body)"}, EDITS)


run_cases(trigger_returns_old_row, trigger_keeps_text, function_returns_false)
