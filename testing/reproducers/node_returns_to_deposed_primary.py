"""Regression test: after a failover, a short loss of the new primary leaves a node's auxiliary connections on the deposed one, which still runs.

The node then ignores `muster revoke` for as long as the deposed primary runs.

Control: the deposed primary is stopped.
"""

import time
from contextlib import suppress

from harness import require_promise, run_command, run_reproducer, wait_until
from promotion_support import start_pair, start_synchronous_standby

OUTAGE_DURATION_S = 3


def check(cluster, has_trigger):
    old_primary, new_primary, proxy = start_pair(cluster)
    writer, reader = (cluster.open_device("my_notes", owner_id=owner_id) for owner_id in (1, 2))

    new_primary.run_sql("SELECT pg_promote()")
    cluster.database = new_primary
    start_synchronous_standby(cluster, new_primary, "db3")
    writer.run_mutation("create_note", body="after the failover")
    writer.wait_until_settled()
    # The node's registry must have seen the new epoch.
    time.sleep(2)
    if not has_trigger:
        old_primary.stop("immediate")

    proxy.downstream_byte_limit = 0
    proxy.cut_connections()
    time.sleep(OUTAGE_DURATION_S)
    proxy.downstream_byte_limit = None
    cluster.run_sql("INSERT INTO notes (owner_id, body) VALUES (2, 'after the outage')")
    reader.wait_until_settled()

    run_command("muster", "revoke", "--subject", "user2", "--database-url", new_primary.url)
    with suppress(AssertionError):
        wait_until(lambda: not reader.get_rows("my_notes"), "the revoked device erases its rows", 20)
    cluster.run_sql("INSERT INTO notes (owner_id, body) VALUES (2, 'after the revocation')")
    if reader.get_rows("my_notes"):
        reader.wait_until_settled()
    require_promise(not reader.get_rows("my_notes"), f"after 20 s, the revoked subject reads {reader.get_rows('my_notes')}")


run_reproducer(check)
