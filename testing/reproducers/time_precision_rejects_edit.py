"""P2: a device does not round a pending value to its column's time precision, so the next guarded edit is rejected.

`updated_at` is a `timestamp(0)`. The device shows the argument's milliseconds as an exact value, and the application
passes that value to the guard of its second offline edit. Nobody else writes, and the second edit is rejected as `no_row`.

Control: the column is a `timestamp(6)`.
"""

from database_support import list_rejection_codes, require_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL, updated_at timestamp({precision}) NOT NULL);
CREATE INDEX ON notes (owner_id);
INSERT INTO notes VALUES (1, 1, 'original', '2030-01-01 08:00:00');
"""
QUERIES = {"my_notes": "SELECT id, body, updated_at FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": """UPDATE notes SET body = :body, updated_at = :edited_at
                             WHERE id = :id AND owner_id = :auth_owner_id AND updated_at = :expected_updated_at"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(precision=0 if has_trigger else 6), QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("my_notes")
    device.wait_for_status("my_notes", "current")
    device.set_online(False)
    for body, edited_at in (("first edit", "2030-01-01T09:00:00.250Z"), ("second edit", "2030-01-01T09:05:00.750Z")):
        shown_value, pending_rows = device.get_rows("my_notes")[0]["updated_at"], device.last_results["my_notes"]["pending_rows"]
        device.run_mutation("edit_note", id=1, body=body, edited_at=edited_at, expected_updated_at=shown_value)
    device.set_online(True)
    require_verdicts(device)
    stored_row = cluster.run_sql("SELECT body, updated_at FROM notes")
    require_promise(stored_row.startswith("second edit"),
                    f"the device showed updated_at {shown_value} with pending_rows {pending_rows}; PostgreSQL has {stored_row}; "
                    f"the rejections are {list_rejection_codes(device)}")


run_reproducer(check)
