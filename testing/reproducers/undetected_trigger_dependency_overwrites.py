"""The edit after a rejected one overwrites another writer in two forms of trigger that Muster does not detect.

`letters` has a revision without a digit, which only its trigger compares. In `siblings`, an edit of row 2 raises the revision of row 1.
Control: the revision is a number, and an AFTER trigger raises the other row's.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE letters (id int PRIMARY KEY, owner_id int NOT NULL, revision text, body text);
CREATE TABLE siblings (id int PRIMARY KEY, owner_id int NOT NULL, revision int, body text CHECK (body <> ''));
INSERT INTO letters VALUES (1, 1, '{first}');
INSERT INTO siblings VALUES (1, 1, 1), (2, 1, 1);
CREATE FUNCTION compare() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.revision <> OLD.revision THEN RAISE 'conflict'; END IF; NEW.revision := chr(ascii(OLD.revision) + 1); RETURN NEW; END $$;
CREATE TRIGGER compare BEFORE UPDATE ON letters FOR EACH ROW EXECUTE FUNCTION compare();
CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE siblings SET revision = revision + 1 WHERE id = 1; RETURN NEW; END $$;
CREATE TRIGGER raise_revision {timing} UPDATE ON siblings FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION raise_revision();
"""
QUERIES = {name: f"SELECT id, revision FROM {name} WHERE owner_id = :auth_owner_id ORDER BY id" for name in ("letters", "siblings")}
MUTATIONS = {"edit_letter": f"UPDATE letters SET body = 'device', revision = :seen {OWN_ROW}",
             "edit_sibling": f"UPDATE siblings SET body = :body {OWN_ROW} AND revision = :seen"}


def check(cluster, has_trigger):
    revisions = "AB" if has_trigger else "12"
    cluster.start(SCHEMA.format(first=revisions[0], timing="BEFORE" if has_trigger else "AFTER"), QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    cluster.run_sql("UPDATE letters SET body = 'office'; UPDATE siblings SET body = 'office', revision = 2 WHERE id = 1")
    device.run_mutation("edit_sibling", id=2, seen=1, body="")
    device.run_mutation("edit_sibling", id=1, seen=2, body="device")
    for revision in revisions:
        device.run_mutation("edit_letter", id=1, seen=revision)
    device.set_online(True)
    wait_for_verdicts(device)
    tables = [name for name in QUERIES if cluster.run_sql(f"SELECT body FROM {name} WHERE id = 1") != "office"]
    require_promise(not tables, f"the office's text is overwritten in {tables}")


run_reproducer(check, known_failure="overwritten in ['letters', 'siblings']")
