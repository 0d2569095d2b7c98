"""Regression test: `muster inspect` must work after four runs of `muster verify` were interrupted.

A table lock stands for the scan of a large set. Control: three runs.
"""

import signal

from harness import require_promise, run_reproducer, start_process, stop_process
from operator_support import run_muster


def check(cluster, has_trigger):
    cluster.start()
    cluster.open_device("all_tickets")
    cluster.database.open_session().run_sql("BEGIN READ ONLY; LOCK tickets")
    for _ in range(4 if has_trigger else 3):
        start_time = cluster.run_sql("SELECT now()")
        process = start_process(cluster.stack, "muster", "verify", "--database-url", cluster.database.url)
        cluster.wait_for_value(
            f"SELECT count(*) FROM muster.node_replies JOIN muster.node_requests ON id = request_id WHERE created_at > '{start_time}'", 1)
        stop_process(process, signal.SIGTERM)
    output = run_muster(cluster, "inspect", "--subject", "user1")
    require_promise("No device is connected" not in output, f"the device is connected, and muster inspect succeeds with {output.splitlines()[:2]}")


run_reproducer(check)
