"""A derived query keeps its rows when one application update, first opened offline, changes both the SDK and its parent's filter.

The store of the last release lacks the query's earlier definition. Control: an update of the SDK alone comes first.
"""

import os

from harness import Device, require_promise, run_reproducer
from offline_support import MUTATIONS, SCHEMA, format_result, update_application, wait_until_current

PARENT = "SELECT id, title, priority FROM jobs WHERE owner_id = :auth_owner_id"
QUERIES = {"my_jobs": PARENT, "urgent_jobs": "SELECT id, title FROM my_jobs WHERE priority < 3 ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = Device(cluster, 1, cluster.create_token(1), ["--catalog", cluster.export_catalog()])
    device.get_command = lambda: [os.environ["MUSTER_RELEASE"], *Device.get_command(device)[1:]]
    device.start()
    device.subscribe("urgent_jobs")
    wait_until_current(device)
    del device.get_command
    if not has_trigger:
        device.restart("--offline")
    update_application(cluster, device, {**QUERIES, "my_jobs": PARENT + " AND minutes > 0"})
    require_promise(device.get_ids("urgent_jobs") == [1, 2], f"the list has {format_result(device.last_results['urgent_jobs'])}")


run_reproducer(check, known_failure="the list has status=loading")
