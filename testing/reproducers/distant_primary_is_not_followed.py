"""Regression test: a node never follows a promoted standby that answers 250 ms later than the deposed primary, while that still runs.

Control: the deposed primary is stopped.
"""

from contextlib import suppress

from harness import require_promise, run_reproducer
from promotion_support import start_pair, start_synchronous_standby

ROUND_TRIP_TIME_S = 0.14


def check(cluster, has_trigger):
    old_primary, new_primary, proxy = start_pair(cluster)
    device = cluster.open_device("my_notes")

    proxy.downstream_delay_s = ROUND_TRIP_TIME_S
    new_primary.run_sql("SELECT pg_promote()")
    if not has_trigger:
        old_primary.stop("immediate")
    cluster.database = new_primary
    start_synchronous_standby(cluster, new_primary, "db3")
    device.run_mutation("create_note", body="after the failover")
    with suppress(AssertionError):
        device.wait_until_settled(timeout_s=60)
    status = device.get_status()
    require_promise(not status["pending_write_count"], f"the write is pending 60 s after the failover: {status['last_error']}")


run_reproducer(check)
