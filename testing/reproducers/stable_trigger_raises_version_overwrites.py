"""The edit after a rejected one overwrites no other writer, if a STABLE trigger raises another row's version through a VOLATILE function.

Control: the office makes no edit, and no write is rejected.
"""

from harness import OWN_ROW, run_reproducer
from hidden_code_support import require_no_overwrite

SCHEMA = """
CREATE FUNCTION raise_revision() RETURNS void LANGUAGE sql AS 'UPDATE notes SET revision = revision + 1 WHERE id = 1';
CREATE FUNCTION touch_parent() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM raise_revision(); RETURN NEW; END $$;
CREATE TRIGGER touch_parent BEFORE UPDATE ON notes FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION touch_parent();
"""
MUTATIONS = {"edit_note": f"UPDATE notes SET body = :body {OWN_ROW} AND revision = :seen"}


def check(cluster, has_trigger):
    require_no_overwrite(cluster, has_trigger, SCHEMA, MUTATIONS,
                         [("edit_note", {"id": 2, "seen": 1, "body": "" if has_trigger else "second"}),
                          ("edit_note", {"id": 1, "seen": 2, "body": "device"})])


run_reproducer(check)
