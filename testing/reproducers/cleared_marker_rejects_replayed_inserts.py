"""Confirmed inserts are `superseded` because their trigger sets an unread marker that someone has set and cleared since the restore.

Control: nobody does.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database

SCHEMA = """CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE unread (owner_id int PRIMARY KEY);
CREATE FUNCTION mark_unread() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO unread VALUES (NEW.owner_id) ON CONFLICT DO NOTHING; RETURN NULL; END $$;
CREATE TRIGGER mark_unread AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION mark_unread()"""
QUERIES = {"notes": "SELECT id FROM notes WHERE owner_id = :auth_owner_id ORDER BY id",
           "unread": "SELECT owner_id FROM unread WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"add_note": "INSERT INTO notes (id, owner_id) VALUES (:id, :auth_owner_id)"})
    device = cluster.open_device("notes")
    backup_directory = create_base_backup(cluster)
    for note_id in (1, 2, 3):
        device.run_mutation("add_note", id=note_id)
    device.wait_until_settled()
    device.set_online(False)
    restore_base_backup(cluster, backup_directory)
    reader = cluster.open_device("notes", token=cluster.create_token(1, "reader"))
    if has_trigger:
        cluster.run_sql("INSERT INTO notes VALUES (9, 1); DELETE FROM unread")
    reader.wait_until_settled()
    device.set_online(True)
    wait_for_database(cluster, device)
    codes = list_rejection_codes(device)
    require_promise(not codes, f"confirmed notes that nobody contested are gone: {codes}")


run_reproducer(check, known_failure="confirmed notes that nobody contested are gone")
