"""After a crash of PostgreSQL, without any restore, a pending edit is `superseded` although its row still has its first version.

The node starts with an empty disk, and another writer changes another column. Control: the node keeps its disk.
"""

from harness import require_promise, run_reproducer
from operator_support import list_rejection_codes, wait_for_saved_history, wipe_node

SCHEMA = """CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL DEFAULT 1, body text, is_read boolean);
INSERT INTO notes VALUES (1, 1), (2, 1)"""
QUERIES = {"notes": "SELECT id, version, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": "UPDATE notes SET body = 'device', version = version + 1 WHERE id = :id AND owner_id = :auth_owner_id AND version = :seen"}


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    wait_for_saved_history(cluster)
    # The device's position is later than the last mark, as that of any connected device of a busy database.
    cluster.database.open_session().run_sql("BEGIN; LOCK muster.clock_marks IN EXCLUSIVE MODE")
    cluster.run_sql("UPDATE notes SET body = 'unrelated' WHERE id = 2")
    device.wait_until_settled()
    cluster.database.stop("immediate")
    node.stop()
    if has_trigger:
        wipe_node(cluster)
    device.set_online(False)
    device.run_mutation("edit_note", id=1, seen=1)
    cluster.database.start()
    node.start()
    cluster.run_sql("UPDATE notes SET is_read = true WHERE id = 1")
    device.set_online(True)
    device.wait_until_settled()
    codes = list_rejection_codes(device)
    require_promise(not codes, f"a valid write is rejected without a restore: {codes}")


run_reproducer(check)
