"""A node keeps its valid slot while its replication connection is refused.

Another client, such as a backup, holds the last WAL sender for 3 s. A writing transaction is open, so a new slot
would give no updates.

Control: the connection is lost in the same way, and no other client takes the WAL sender.
"""

import signal
import subprocess
import time

from database_support import require_settled
from harness import Session, run_reproducer, start_process, stop_process


def check(cluster, has_trigger):
    node = cluster.start(max_wal_senders=3)
    device = cluster.open_device("all_tickets")
    cluster.run_sql("CREATE TABLE report_runs (id int PRIMARY KEY)")
    cluster.database.open_session().run_sql("BEGIN; INSERT INTO report_runs VALUES (1)")
    # The pause only lets the other clients connect before the node's first retry.
    node.process.send_signal(signal.SIGSTOP)
    cluster.run_sql("SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots")
    clients = []
    for _ in range(3 if has_trigger else 2):
        clients.append(start_process(cluster.stack, "psql", cluster.database.url + "&replication=true", "-XAtq",
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        Session(clients[-1]).run_sql("IDENTIFY_SYSTEM")
    node.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    for client in clients:
        stop_process(client)
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    require_settled(device)


run_reproducer(check)
