"""A device with more rejections than the node's `view_row_count_max` must still get its checkpoints.

Control: it has fewer.
"""

from harness import BrokenPromise, run_reproducer

ROW_COUNT_MAX = 20
SCHEMA = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text); INSERT INTO notes VALUES (1, 1)"
QUERIES = {"my_notes": "SELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": "UPDATE notes SET body = :body WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    node = cluster.start_node(view_row_count_max=ROW_COUNT_MAX)
    device = cluster.open_device("my_notes")
    for _ in range(ROW_COUNT_MAX + (5 if has_trigger else -5)):
        device.run_mutation("edit_note", id=2, body="no such row")
    device.wait_until_settled()
    device.set_online(False)
    node.stop()
    node.start()
    device.run_mutation("edit_note", id=1, body="edited")
    device.set_online(True)
    try:
        device.wait_until_settled()
    except AssertionError as error:
        raise BrokenPromise(f"the device has not settled after the node's restart: {error}") from error


run_reproducer(check)
