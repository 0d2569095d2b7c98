"""A trigger whose guard raises 40001, with the detail of PostgreSQL's own conflicts, does not keep a dependent write from its verdict.

Control: the guard raises P0001.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer


def check(cluster, has_trigger):
    cluster.start(f"""
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text);
INSERT INTO notes VALUES (1, 1, 1, 'first');
CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.body = '' THEN RAISE 'the body is empty'; END IF;
    IF NEW.revision <> OLD.revision + 1 THEN
        RAISE 'conflict' USING ERRCODE = '{"40001" if has_trigger else "P0001"}', DETAIL = 'Reason code: old revision';
    END IF;
    RETURN NEW; END $$;
CREATE TRIGGER check_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION check_revision();""",
        {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id"},
        {"edit_note": f"UPDATE notes SET body = :body, revision = :revision {OWN_ROW}"})
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2")
    device.run_mutation("edit_note", id=1, revision=2, body="")
    device.run_mutation("edit_note", id=1, revision=3, body="device")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == ["P0001", "dependency_rejected"], f"the rejections are {codes}")


run_reproducer(check)
