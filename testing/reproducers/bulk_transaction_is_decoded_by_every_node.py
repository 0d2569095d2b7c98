"""The nodes stay with a healthy relay while PostgreSQL decodes a bulk transaction and sends nothing.

A node that left would make the primary decode the same transaction once more. The test pauses the walsender in the
middle of the transaction, which stands for millions of rows.

Control: the walsender is not paused.
"""

import os
import signal
import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

PAUSE_S = 5
WALSENDER = "FROM pg_replication_slots, pg_stat_get_activity(active_pid) WHERE active"


def pause_working_walsender(cluster):
    """Returns its process id."""
    observer, writer = cluster.database.open_session(), cluster.database.open_session()
    process_id = int(observer.run_sql(f"SELECT pid {WALSENDER}"))
    for _ in range(20):
        writer.send_sql("INSERT INTO events SELECT generate_series(1, 200000)")
        for _ in range(200):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.01)
            if observer.run_sql(f"SELECT wait_event_type IS NULL {WALSENDER}") == "t":
                return process_id
            os.kill(process_id, signal.SIGCONT)
            time.sleep(0.001)
        writer.read_output()
    raise AssertionError("the walsender was never working")


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + "CREATE TABLE events (id int);")
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    nodes = [cluster.start_node(has_proxy=False, partition_count=2) for _ in range(2)]
    cluster.wait_for_value("SELECT count(*) FROM pg_replication_slots", 1)
    cluster.nodes = nodes[1:]
    device = cluster.open_device("next_tickets")

    process_id = pause_working_walsender(cluster)
    try:
        time.sleep(PAUSE_S if has_trigger else 0)
    finally:
        os.kill(process_id, signal.SIGCONT)
    cluster.run_sql("UPDATE tickets SET title = 'renamed' WHERE id = 1")
    device.wait_until_settled()
    failures = [line for node in nodes for line in node.log_path.read_text().splitlines() if "the relay has failed" in line]
    require_promise(not failures, f"a node left the relay: {failures}")


run_reproducer(check)
