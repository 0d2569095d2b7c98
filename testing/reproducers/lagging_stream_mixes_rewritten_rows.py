"""Regression test: without the event triggers, a list must not mix rows around a rewrite that is recorded before the node decodes it.

The migration also inserts a row. Control: the triggers exist.
"""

import threading
from contextlib import suppress

from harness import Proxy, require_promise, run_reproducer
from rewrite_support import REWRITE_SQL, deploy_parts, has_mixed_result
from stress_support import poll_until

INVALIDATION_PREFIX = b"muster_invalidation_1"


class InvalidationProxy(Proxy):
    """Forwards the change stream only up to the next invalidation, unless `may_invalidate` is set."""

    may_invalidate = threading.Event()

    def read_downstream(self, server, chunks):
        with suppress(OSError):
            while data := server.recv(65536):
                earlier, prefix, later = data.partition(INVALIDATION_PREFIX)
                chunks.put((0, earlier))
                if prefix:
                    self.may_invalidate.wait()
                    chunks.put((0, prefix + later))
        chunks.put(None)


def check(cluster, has_trigger):
    deploy_parts(cluster, "SELECT id, price FROM parts WHERE owner_id = :auth_owner_id ORDER BY id", has_trigger)
    proxy = InvalidationProxy(cluster.stack, cluster.database.port, marker=b"replication\0")
    proxy.may_invalidate.set()
    cluster.start_node(cluster.database.url.replace(str(cluster.database.port), str(proxy.port)), audit_interval_ms=0)
    device = cluster.open_device("parts")
    proxy.is_downstream_paused = True
    proxy.may_invalidate.clear()
    cluster.run_sql(f"BEGIN; {REWRITE_SQL}; INSERT INTO parts VALUES (2, 1, 700); COMMIT; SELECT muster.record_table_states()")
    proxy.is_downstream_paused = False
    poll_until(lambda: has_mixed_result(device), 2)
    proxy.may_invalidate.set()
    device.wait_until_settled()
    require_promise(not has_mixed_result(device), "the list had prices in two units")


run_reproducer(check)
