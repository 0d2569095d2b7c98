"""A retired query sends no more rows to a connected device, also if its backlog has made it subscribe to a larger window.

Control: the backlog has 3 deletions in place of 20, so the device keeps the default window.
"""

import time

from harness import OWN_ROW, poll_until, require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, is_confidential boolean NOT NULL DEFAULT false);
INSERT INTO notes SELECT n, 1, 'note' FROM generate_series(1, 200) n;
"""
OLD_SQL = "SELECT id, title FROM notes WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 5"
NEW_SQL = OLD_SQL.replace("ORDER BY", "AND NOT is_confidential ORDER BY")
MUTATIONS = {"delete_note": f"DELETE FROM notes {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"first_notes": OLD_SQL}, MUTATIONS)
    device = cluster.open_device("first_notes", options=["--catalog", cluster.export_catalog()])
    device.set_online(False)
    for note_id in range(1, 21 if has_trigger else 4):
        device.run_mutation("delete_note", id=note_id)
    cluster.run_sql("UPDATE notes SET title = 'edited' WHERE id = 25")
    # The lock makes the first checkpoint precede the verdicts, as a busy server does.
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM notes WHERE id = 1 FOR UPDATE")
    device.set_online(True)
    time.sleep(4)
    session.run_sql("COMMIT")
    device.wait_until_settled()

    run_muster(cluster, "deploy", cluster.write_application({"first_notes": NEW_SQL}, MUTATIONS), "--retire-old")
    cluster.wait_for_nodes()
    poll_until(lambda: device.last_results["first_notes"]["status"] == "error", 15)
    cluster.run_sql("INSERT INTO notes VALUES (0, 1, 'confidential', true)")
    poll_until(lambda: 0 in device.get_ids("first_notes"), 3)
    result = device.last_results["first_notes"]
    require_promise(result["status"] == "error" and 0 not in device.get_ids("first_notes"),
                    f"15 s after --retire-old, the retired query is {result['status']}, and its first row is {result['rows'][0]}")


run_reproducer(check)
