"""Regression test: an edit whose version comes from a list from before a restore does not overwrite the writer who got that version again.

The list has the note's job and revision, and the application takes the note's key from the job. The list is closed while
the device synchronizes the jobs with the restored database. Control: the list also has the note's key.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup, wait_for_database

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, job_id int NOT NULL, owner_id int NOT NULL, body text NOT NULL, revision int NOT NULL DEFAULT 1);
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, note_id int REFERENCES notes);
INSERT INTO notes VALUES (77, 10, 1, 'first');
INSERT INTO jobs VALUES (10, 1, 77)"""
JOB_SQL = "SELECT id, note_id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"
NOTE_SQL = "SELECT {}job_id, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY job_id"
EDIT_SQL = """UPDATE notes SET body = :body, revision = revision + 1
WHERE id = :id AND owner_id = :auth_owner_id AND revision = :expected_revision"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"all_jobs": JOB_SQL, "job_notes": NOTE_SQL.format("" if has_trigger else "id, ")}, {"edit_note": EDIT_SQL})
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("UPDATE notes SET body = 'lost', revision = 2")
    device = cluster.open_device("all_jobs", "job_notes")
    device.unsubscribe("job_notes")
    device.restart()
    restore_base_backup(cluster, backup_directory)
    cluster.run_sql("UPDATE notes SET body = 'other writer', revision = revision + 1; INSERT INTO jobs VALUES (11, 1)")
    device.wait_until_settled()
    device.set_online(False)
    device.subscribe("job_notes")
    assert "lost" in str(device.get_rows("job_notes"))
    device.run_mutation("edit_note", id=77, body="edited", expected_revision=2)
    device.set_online(True)
    wait_for_database(cluster, device)
    body = cluster.run_sql("SELECT body FROM notes")
    require_promise(body == "other writer", f"the edit overwrote a text that its device never saw: the body is {body!r}")


run_reproducer(check)
