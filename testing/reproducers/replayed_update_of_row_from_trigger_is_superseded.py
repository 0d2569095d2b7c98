"""An uncontested replay must update a row that an earlier replay inserted through a trigger or a function.

The device chooses every key. Control: the mutations insert those rows with their own statements.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """
CREATE TABLE rooms (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE room_settings (id int PRIMARY KEY, owner_id int NOT NULL, topic text NOT NULL DEFAULT '');
CREATE FUNCTION create_settings(owner_id int, id int) RETURNS void LANGUAGE sql
AS 'INSERT INTO room_settings (id, owner_id) VALUES (id, owner_id)';
CREATE FUNCTION handle_new_room() RETURNS trigger LANGUAGE plpgsql
AS 'BEGIN INSERT INTO room_settings (id, owner_id) VALUES (NEW.id, NEW.owner_id); RETURN NEW; END';
"""
TRIGGER = "CREATE TRIGGER handle_new_room AFTER INSERT ON rooms FOR EACH ROW EXECUTE FUNCTION handle_new_room()"
QUERIES = {"my_settings": "SELECT id, topic FROM room_settings WHERE owner_id = :auth_owner_id ORDER BY id"}
INSERT_ROOM = "INSERT INTO rooms (id, owner_id) VALUES (:id, :auth_owner_id)"
INSERT_SETTINGS = "INSERT INTO room_settings (id, owner_id) VALUES (:id, :auth_owner_id)"


def check(cluster, has_trigger):
    mutations = {
        "create_room": INSERT_ROOM if has_trigger else f"{INSERT_ROOM};\n{INSERT_SETTINGS}",
        "create_settings": "SELECT create_settings(:auth_owner_id, :id)" if has_trigger else INSERT_SETTINGS,
        "set_topic": "UPDATE room_settings SET topic = :topic WHERE id = :id AND owner_id = :auth_owner_id",
    }
    cluster.start(SCHEMA + (TRIGGER if has_trigger else ""), QUERIES, mutations)
    device = cluster.open_device("my_settings")
    backup_directory = create_base_backup(cluster)
    for row_id, mutation in enumerate(["create_room", "create_settings"]):
        device.run_mutation(mutation, id=row_id)
        device.run_mutation("set_topic", id=row_id, topic="confirmed")
    device.wait_until_settled()
    device.assert_no_rejection()
    restore_with_other_writer(cluster, backup_directory, device, "SELECT")
    topics = [row["topic"] for row in device.get_rows("my_settings")]
    require_promise(topics == ["confirmed"] * 2, f"with no other writer, the topics are {topics}: {list_rejection_codes(device)}")


run_reproducer(check)
