"""A statement finds the row of a pending upsert by a date that the upsert got as an argument.

Control: the column is text.
"""

from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE reminders (id int PRIMARY KEY, owner_id int NOT NULL, due_on {} NOT NULL)"
QUERIES = {"my_reminders": "SELECT id, due_on FROM reminders WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "create_reminder": "INSERT INTO reminders VALUES (:id, :auth_owner_id, :due_on) ON CONFLICT DO NOTHING",
    "clear_day": "DELETE FROM reminders WHERE owner_id = :auth_owner_id AND due_on = :due_on",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format("date" if has_trigger else "text"), QUERIES, MUTATIONS)
    device = cluster.open_device("my_reminders")
    device.set_online(False)
    device.run_mutation("create_reminder", id=1, due_on="2030-01-01")
    assert device.get_ids("my_reminders") == [1]
    device.run_mutation("clear_day", due_on="2030-01-01")
    require_promise(not device.get_rows("my_reminders"), f"the deleted row is shown: {device.get_rows('my_reminders')}")


run_reproducer(check)
