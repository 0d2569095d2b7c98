"""A list that reads the time keeps its rows while its next version, a large set, is downloaded, also if the device goes offline.

Control: the next version stays within the limit of a list.
"""

from clients_support import poll_until
from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer, wait_until
from offline_support import open_bundled_device, update_application

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, closed_at timestamptz NOT NULL, report text NOT NULL);
INSERT INTO visits SELECT n, 1, now() - interval '1 day', (SELECT string_agg(md5(n || '-' || m), '') FROM generate_series(1, 30) m)
FROM generate_series(1, 2500) n"""
QUERY = "-- inputs: visits\nSELECT id, report FROM visits WHERE owner_id = :auth_owner_id AND closed_at > now() - interval '90 days' {}"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({"recent_visits": QUERY.format("AND id <= 10 ORDER BY closed_at DESC, id")}, {})
    node = cluster.start_node(view_size_mb=1 if has_trigger else 64)
    device = open_bundled_device(cluster, "recent_visits")
    update_application(cluster, device, {"recent_visits": QUERY.format("ORDER BY id")})
    assert len(device.get_rows("recent_visits")) == 10
    node.proxy.downstream_bytes_per_s, node.proxy.downstream_byte_count = 50_000, 0
    device.set_online(True)
    wait_until(lambda: node.proxy.downstream_byte_count > 300_000, "the download has begun")
    device.restart("--offline")
    has_rows = poll_until(lambda: device.get_rows("recent_visits"), SETTLE_TIMEOUT_S)
    require_promise(has_rows, f"offline, the list is {device.last_results['recent_visits']['status']} and has lost its 10 rows")
    node.proxy.downstream_bytes_per_s, start_index = None, len(device.events)
    device.set_online(True)
    device.wait_until_settled()
    device.assert_never_empty("recent_visits", start_index)


run_reproducer(check)
