"""A query that was a large set of the time settles after a deployment makes it a small list that the device computes.

Control: the first version stays within the limit of a list.
"""

from access_support import is_true_within, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, closed_at timestamptz NOT NULL, report text NOT NULL);
INSERT INTO visits SELECT n, 1, now() - CASE WHEN n > 10 THEN interval '30 days' ELSE n * interval '1 hour' END, repeat(md5(n::text), 30)
FROM generate_series(1, 2500) n"""
QUERY = """-- inputs: visits
SELECT id, report FROM visits WHERE owner_id = :auth_owner_id AND closed_at > now() - interval '{} days' {}"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({"recent_visits": QUERY.format(90, "ORDER BY id")}, {})
    node = cluster.start_node(view_size_mb=1 if has_trigger else 64)
    device = cluster.open_device()
    device.subscribe("recent_visits")
    device.wait_until_settled(timeout_s=90)
    refusal = try_deployment(cluster, {"recent_visits": QUERY.format(7, "ORDER BY closed_at DESC")}, {}, "--retire-old")
    assert not refusal, refusal
    node.stop()
    # The limit counts every row that passes the conditions without the time, also for a new device.
    config_path = node.directory / "muster.toml"
    config_path.write_text(config_path.read_text().replace("view_size_mb = 1\n", "view_size_mb = 64\n"))
    node.start()
    is_settled = is_true_within(lambda: not device.find_difference("recent_visits"), 70)
    result = device.last_results["recent_visits"]
    require_promise(is_settled, f"after 70 s, the list is {result['status']} with {result['row_count']} of 10 rows")


run_reproducer(check)
