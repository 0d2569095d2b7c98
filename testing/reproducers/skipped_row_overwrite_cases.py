"""An edit overwrites no other writer after a write with `-- rows: any` has skipped its row.

Control: the office edits nothing, so each edit is applied.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_cases

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text, is_flagged boolean);
INSERT INTO notes SELECT n, 1, 1, 'first' FROM generate_series(1, 3) AS n;
"""
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT_SQL = f"UPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW} AND revision = :seen"
ANY_ROWS = "-- rows: any\n"


def check_edits(cluster, has_trigger, first_sql, make_first_write, edit_sql=EDIT_SQL, schema=""):
    cluster.start(SCHEMA + schema, QUERIES, {"first": ANY_ROWS + first_sql, "edit": edit_sql})
    device = cluster.open_device("notes")
    device.set_online(False)
    if has_trigger:
        cluster.run_sql("UPDATE notes SET body = 'office', revision = 2 WHERE id = 1")
    make_first_write(device)
    device.run_mutation("edit", id=1, seen=2, body="device")
    device.set_online(True)
    outcome = [own["code"] for own in wait_for_verdicts(device)], cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    expected = (["dependency_rejected"], "office") if has_trigger else ([], "device")
    require_promise(outcome == expected, f"the rejections and the text are {outcome}, expected {expected}")


def edit_first_note(device):
    device.run_mutation("first", id=1, seen=1, body="second")


def key_finds_no_row(cluster, has_trigger):
    check_edits(cluster, has_trigger, EDIT_SQL, edit_first_note, ANY_ROWS + EDIT_SQL)


def trigger_raises_revision(cluster, has_trigger):
    sql = EDIT_SQL.replace(", revision = revision + 1", "")
    check_edits(cluster, has_trigger, sql, edit_first_note, sql, """
        CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.revision := OLD.revision + 1; RETURN NEW; END $$;
        CREATE TRIGGER raise_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION raise_revision()""")


def transaction_finds_no_row(cluster, has_trigger):
    calls = [{"mutation": "first", "args": {"id": note_id, "seen": 1, "body": "second"}} for note_id in (2, 1)]
    check_edits(cluster, has_trigger, EDIT_SQL, lambda device: device.send_request("run_transaction", calls=calls))


def element_is_skipped(cluster, has_trigger):
    sql = """UPDATE notes SET body = 'second', revision = revision + 1 FROM jsonb_to_recordset(:items) AS item (id int, seen int)
        WHERE notes.id = item.id AND owner_id = :auth_owner_id AND revision = seen"""
    check_edits(cluster, has_trigger, sql, lambda device: device.run_mutation("first", items=[{"id": 1, "seen": 1}, {"id": 2, "seen": 1}]))


def listed_key_is_skipped(cluster, has_trigger):
    sql = "UPDATE notes SET revision = revision + 1 WHERE id = ANY (:ids) AND owner_id = :auth_owner_id AND body = 'first'"
    check_edits(cluster, has_trigger, sql, lambda device: device.run_mutation("first", ids=[1, 2]))


def independent_write_is_applied(cluster, has_trigger):
    """With the trigger, the first write skips note 1. The office flags note 2, and the last edit of note 1 follows the verdicts."""
    cluster.start(SCHEMA, QUERIES, {"edit": ANY_ROWS + EDIT_SQL})
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql(f"UPDATE notes SET is_flagged = true, revision = CASE id WHEN 1 THEN {2 if has_trigger else 1} ELSE 1 END")
    for note_id, seen in ((2, 1), (1, 1), (2, 2)):
        device.run_mutation("edit", id=note_id, seen=seen, body="device")
    device.set_online(True)
    wait_for_verdicts(device)
    device.run_mutation("edit", id=1, seen=2, body="device")
    codes = [own["code"] for own in wait_for_verdicts(device)]
    require_promise(not codes and cluster.run_sql("SELECT count(*) FROM notes WHERE revision = 3") == "2", f"the rejections are {codes}")


run_cases(key_finds_no_row, trigger_raises_revision, transaction_finds_no_row, element_is_skipped, listed_key_is_skipped, independent_write_is_applied)
