"""P3, QU10: an offline UPDATE or DELETE of `id = ANY (:ids)` shows in a re-executed result that has those primary keys.

Control: one write for each key.
"""

from harness import require_promise, run_reproducer
from results_finds_support import OWN

SCHEMA = """
CREATE TABLE messages (id int PRIMARY KEY, owner_id int NOT NULL, is_read boolean NOT NULL DEFAULT false, sent_at timestamptz NOT NULL DEFAULT now());
INSERT INTO messages VALUES (1, 1), (2, 1), (3, 1), (4, 1);
"""
# The sort column is not selected, so the query is re-executed.
QUERIES = {"inbox": f"SELECT id, is_read FROM messages WHERE {OWN} ORDER BY sent_at, id"}
MUTATIONS = {"read_message": f"UPDATE messages SET is_read = true WHERE id = :id AND {OWN}",
             "delete_message": f"DELETE FROM messages WHERE id = :id AND {OWN}",
             "read_messages": f"-- rows: all\nUPDATE messages SET is_read = true WHERE id = ANY (:ids) AND {OWN}",
             "delete_messages": f"-- rows: all\nDELETE FROM messages WHERE id = ANY (:ids) AND {OWN}"}


def check_key_list(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("inbox")
    device.set_online(False)
    for mutation, ids in (("read_message", [1, 2]), ("delete_message", [3, 4])):
        if has_trigger:
            device.run_mutation(mutation + "s", ids=ids)
        else:
            for row_id in ids:
                device.run_mutation(mutation, id=row_id)
    device.wait_until_idle()
    rows, expected_rows = device.get_rows("inbox"), [{"id": 1, "is_read": True}, {"id": 2, "is_read": True}]
    require_promise(rows == expected_rows, f"offline, inbox has {rows}; expected {expected_rows}")


run_reproducer(check_key_list)
