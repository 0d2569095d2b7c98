"""DW3, UPG-6: after the restore of a dump, the edit after a rejected or skipped one overwrites no other writer.

Trigger: the office edits a note that an offline device then edits twice. The database is dumped, loaded into a new server and
declared with `muster restore`, so it loses nothing. The device reconnects.
Control: PostgreSQL is only restarted.
"""

import signal

from harness import OWN_ROW, Postgres, require_promise, run_cases, run_command
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA, push_writes
from operator_support import run_muster


def check_edits(cluster, has_trigger, schema, edit_sql, restore_options=()):
    node = cluster.start(NOTE_SCHEMA + schema, NOTE_QUERIES, {"edit_note": edit_sql})
    device = cluster.open_device("notes")
    device.run_mutation("edit_note", id=2, seen=1, body="confirmed")
    device.wait_until_settled()
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2 WHERE id = 1")
    device.run_mutation("edit_note", id=1, seen=1, body="second")
    device.run_mutation("edit_note", id=1, seen=2, body="device")
    node.stop(signal.SIGTERM)
    old_server, dump_path = cluster.database, cluster.directory / "dump"
    run_command(old_server.binary_directory / "pg_dump", "-Fc", "-d", old_server.url, "-f", dump_path)
    old_server.stop()
    if has_trigger:
        cluster.database = Postgres(cluster.stack, cluster.directory / "restored", port=old_server.port)
        cluster.database.initialize()
    cluster.database.start()
    if has_trigger:
        run_command(old_server.binary_directory / "pg_restore", *restore_options, "-d", cluster.database.url, dump_path)
        run_muster(cluster, "restore", "--no-revocations")
    node.start()
    codes = push_writes(device, [])
    body = cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    require_promise(body == "office", f"the office's text is overwritten with {body!r}; the rejections are {codes}")


def guard_in_function(cluster, has_trigger, restore_options=()):
    check_edits(cluster, has_trigger, """
        CREATE FUNCTION edit_note(own_id int, note_id int, seen int, new_body text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND owner_id = own_id AND revision = seen;
            IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$""", "SELECT edit_note(:auth_owner_id, :id, :seen, :body)", restore_options)


def load_in_one_transaction(cluster, has_trigger):
    """The record of the device's own commit then has the xid of every row."""
    guard_in_function(cluster, has_trigger, ["--single-transaction"])


def guard_in_trigger(cluster, has_trigger):
    check_edits(cluster, has_trigger, """
        CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF NEW.revision <> OLD.revision + 1 THEN RAISE 'conflict'; END IF; RETURN NEW; END $$;
        CREATE TRIGGER check_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION check_revision()""",
        f"UPDATE notes SET body = :body, revision = :seen + 1 {OWN_ROW}")


def guard_in_constraint(cluster, has_trigger):
    check_edits(cluster, has_trigger, "ALTER TABLE notes ADD previous int, ADD CHECK (revision > previous)",
                f"UPDATE notes SET body = :body, previous = revision, revision = :seen + 1 {OWN_ROW}")


def guard_skips_row(cluster, has_trigger):
    check_edits(cluster, has_trigger, "", f"-- rows: any\nUPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW} AND revision = :seen")


run_cases(guard_in_function, load_in_one_transaction, guard_in_trigger, guard_in_constraint, guard_skips_row)
