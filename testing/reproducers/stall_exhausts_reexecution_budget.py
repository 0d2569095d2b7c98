"""P4, ST1: after PostgreSQL is paused for 1.2 s with many runs in flight, every re-executed query settles within 30 s on a quiet server.

Control: the same writes, and no pause.
"""

import signal
import time

from harness import run_reproducer
from record_finds_support import open_ranking_devices, require_ranks_settle, signal_postgres, start_writer

PAUSE_S = 1.2


def check(cluster, has_trigger):
    _, devices = open_ranking_devices(cluster, owner_count=16, has_proxy=False, partition_count=8)
    cluster.stack.callback(signal_postgres, cluster.database, signal.SIGCONT)
    # The node opens its connections for these runs. The budget is full again 10 s later.
    cluster.run_sql("UPDATE tickets SET quantity = -1")
    for device in devices:
        device.wait_until_settled()
    time.sleep(10)
    writer = start_writer(cluster)
    time.sleep(0.1)
    if has_trigger:
        signal_postgres(cluster.database, signal.SIGSTOP)
        time.sleep(PAUSE_S)
        signal_postgres(cluster.database, signal.SIGCONT)
    time.sleep(0.1)
    return require_ranks_settle(cluster, devices, writer)


run_reproducer(check)
