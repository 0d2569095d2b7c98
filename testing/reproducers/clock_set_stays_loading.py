"""A large set that reads the time is `current` within 30 s on a quiet server, has no rows while it is `loading`,
and shows an offline insert.

Control: the rows stay within the limit of a list.
"""

from access_support import is_true_within
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, closed_at timestamptz NOT NULL, report text NOT NULL);
INSERT INTO visits SELECT n, 1, now(), repeat(md5(n::text), 30) FROM generate_series(1, 2500) n"""
QUERY = "SELECT id, report FROM visits WHERE owner_id = :auth_owner_id AND closed_at > now() - interval '90 days' ORDER BY id"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({"recent_visits": QUERY}, {"add_visit": "INSERT INTO visits VALUES (:id, :auth_owner_id, :closed_at, 'new')"})
    cluster.start_node(view_size_mb=1 if has_trigger else 64)
    device = cluster.open_device()
    # An advance of muster.clock would cause a checkpoint.
    cluster.run_sql("""CREATE FUNCTION skip_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                       CREATE TRIGGER skip_update BEFORE UPDATE ON muster.clock FOR EACH ROW EXECUTE FUNCTION skip_update()""")
    device.subscribe("recent_visits")
    is_current = is_true_within(lambda: device.last_results["recent_visits"]["status"] == "current", 30)
    results = [(own["status"], own["row_count"], own["is_complete"]) for own in device.list_results("recent_visits")]
    is_valid = all(own[1:] == (0, False) for own in results if own[0] == "loading")
    require_promise(is_current and is_valid, f"status, row_count and is_complete within 30 s are {results}")
    cluster.run_sql("DELETE FROM visits WHERE id = 1")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("add_visit", id=-1, closed_at="2001-01-01T00:00:00Z")
    device.run_mutation("add_visit", id=0, closed_at="2200-01-01T00:00:00Z")
    require_promise(is_true_within(lambda: device.get_ids("recent_visits")[:2] == [0, 2], 30), "the set does not show exactly the recent insert")


run_reproducer(check)
