"""A row leaves a large set that reads the time as soon as a pending write moves its date beyond the condition.

Control: the rows stay within the limit of a list.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, due_at timestamptz NOT NULL, report text NOT NULL);
INSERT INTO visits SELECT n, 1, '2001-01-01Z', repeat(md5(n::text), 30) FROM generate_series(1, 2500) n"""
QUERY = "SELECT id, due_at, report FROM visits WHERE owner_id = :auth_owner_id AND due_at < now() ORDER BY id"
MUTATIONS = {"move_visit": "UPDATE visits SET due_at = :due_at WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({"overdue_visits": QUERY}, MUTATIONS)
    cluster.start_node(view_size_mb=1 if has_trigger else 64)
    device = cluster.open_device("overdue_visits")
    # The set's confirmation is then newer than the clock's.
    cluster.run_sql("DELETE FROM visits WHERE id = 2500")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("move_visit", id=1, due_at="2200-01-01T00:00:00Z")
    device.run_mutation("move_visit", id=2, due_at="2002-01-01T00:00:00Z")
    for _ in range(2):
        first_ids = device.get_ids("overdue_visits")[:2]
        require_promise(first_ids == [2, 3], f"the set starts with {first_ids}; expected [2, 3]")
        device.restart("--offline")
    start_index = len(device.events)
    device.set_online(True)
    device.wait_until_settled()
    require_promise(all(ids[:2] == [2, 3] for ids in device.list_shown_ids("overdue_visits", start_index)), "a written row flickers")


run_reproducer(check)
