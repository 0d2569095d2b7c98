"""`muster verify` ends if a node is killed and restarted at once, while it works on the request.

A table lock stands for the scan of a large set.

Control: the node is not restarted.
"""

import subprocess
import time

from harness import require_promise, run_reproducer, start_process


def check(cluster, has_trigger):
    node = cluster.start()
    cluster.open_device("all_tickets")
    session = cluster.database.open_session()
    session.run_sql("BEGIN READ ONLY; LOCK tickets")
    process = start_process(cluster.stack, "muster", "verify", "--database-url", cluster.database.url,
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.wait_for_value("SELECT count(*) FROM muster.node_replies", 1)
    if has_trigger:
        node.stop()
    session.run_sql("COMMIT")
    if has_trigger:
        node.start()
    deadline = time.monotonic() + 45
    while process.poll() is None and time.monotonic() < deadline:
        time.sleep(0.2)
    require_promise(process.poll() is not None, "muster verify of 60 rows still waits 45 s after the node is ready again")


run_reproducer(check)
