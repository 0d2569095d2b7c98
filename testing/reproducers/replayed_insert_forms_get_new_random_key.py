"""Several ordinary forms of a one-row insert get a new random key in a replay, so the confirmed edits of their rows are rejected.

Control: each mutation omits the key, and has no conflict clause.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, code text UNIQUE);
INSERT INTO jobs VALUES (1, 1, 'a');
CREATE TABLE notes (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), owner_id int NOT NULL, name text, body text, UNIQUE (owner_id, name))"""
QUERIES = {"notes": "SELECT id, name, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
INSERT_SQL = "INSERT INTO notes (owner_id, name) VALUES (:auth_owner_id, :name)"
INSERTS = {
    "plain": INSERT_SQL,
    "do_nothing": f"{INSERT_SQL} ON CONFLICT (owner_id, name) DO NOTHING",
    "default_keyword": "INSERT INTO notes (id, owner_id, name) VALUES (DEFAULT, :auth_owner_id, :name)",
    "explicit_call": "INSERT INTO notes (id, owner_id, name) VALUES (gen_random_uuid(), :auth_owner_id, :name)",
    "source_by_code": "INSERT INTO notes (owner_id, name) SELECT owner_id, :name FROM jobs WHERE code = 'a' AND owner_id = :auth_owner_id",
}
EDIT_SQL = "UPDATE notes SET body = 'edited' WHERE id = :id AND owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"edit_note": EDIT_SQL, **(INSERTS if has_trigger else dict.fromkeys(INSERTS, INSERT_SQL))})
    device = cluster.open_device("notes")
    backup_directory = create_base_backup(cluster)
    for name in INSERTS:
        device.run_mutation(name, name=name)
    device.wait_until_settled()
    for note_id in device.get_ids("notes"):
        device.run_mutation("edit_note", id=note_id)
    device.wait_until_settled()
    device.assert_no_rejection()
    restore_with_other_writer(cluster, backup_directory, device, "SELECT")
    names = cluster.run_sql("SELECT name FROM notes WHERE body IS NULL ORDER BY name").split()
    require_promise(not names, f"the edits are lost for the inserts {names}")


run_reproducer(check)
