"""A pending insert leaves a large set that reads the time as soon as a later write moves its date beyond the condition.

Control: the rows stay within the limit of a list.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, due_at timestamptz NOT NULL, report text NOT NULL);
INSERT INTO visits SELECT n, 1, '2001-01-01Z', repeat(md5(n::text), 30) FROM generate_series(1, 2500) n"""
QUERY = "SELECT id, due_at, report FROM visits WHERE owner_id = :auth_owner_id AND due_at < now() ORDER BY id"
MUTATIONS = {"move_visit": "UPDATE visits SET due_at = :due_at WHERE id = :id AND owner_id = :auth_owner_id",
             "create_visit": "INSERT INTO visits VALUES (:id, :auth_owner_id, :due_at, '')"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({"overdue_visits": QUERY}, MUTATIONS)
    cluster.start_node(view_size_mb=1 if has_trigger else 64)
    device = cluster.open_device("overdue_visits")
    device.set_online(False)
    device.run_mutation("create_visit", id=0, due_at="2002-01-01T00:00:00Z")
    assert device.get_ids("overdue_visits")[0] == 0
    device.run_mutation("move_visit", id=0, due_at="2200-01-01T00:00:00Z")
    row = device.get_rows("overdue_visits")[0]
    require_promise(row["id"] == 1, f"the overdue visits start with {row}")


run_reproducer(check)
