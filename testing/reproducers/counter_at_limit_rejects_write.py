"""A write that raises a counter to its limit must be applied, also if its arguments and an earlier write's happen to look like counted versions.

The office changes another column of the row. The device reserves 0 seats, and then the last one, which raises the counter from 1 to 2.
Control: the office changes another row.
"""

from harness import require_promise, run_reproducer
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA, push_writes

SCHEMA = """
ALTER TABLE notes ADD taken_count int NOT NULL DEFAULT 1, ADD free_count int NOT NULL DEFAULT 1;
CREATE FUNCTION take_seats(note_id int, owner int, amount int) RETURNS void LANGUAGE sql AS $$
    UPDATE notes SET taken_count = taken_count + amount, free_count = free_count - amount WHERE id = note_id AND owner_id = owner AND taken_count + amount <= 2 $$
"""


def check(cluster, has_trigger):
    cluster.start(NOTE_SCHEMA + SCHEMA, NOTE_QUERIES, {"take_seats": "SELECT take_seats(:id, :auth_owner_id, :amount)"})
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql(f"UPDATE notes SET body = 'office' WHERE id = {1 if has_trigger else 2}")
    codes = push_writes(device, [("take_seats", {"id": 1, "amount": amount}) for amount in (0, 1)])
    require_promise(not codes, f"a valid write is rejected: {codes}")


run_reproducer(check, known_failure="a valid write is rejected")
