"""A node that has served a promoted primary restarts while only the deposed one answers. It serves that server without the confirmed writes.

The deposed primary still has one of its standbys, as on its side of a network partition. Control: the deposed primary was restarted.
"""

from access_support import is_true_within
from harness import require_promise, run_reproducer, wait_until
from operator_support import wait_for_saved_history
from promotion_support import start_pair, start_synchronous_standby


def check(cluster, has_trigger):
    old_primary, new_primary, proxy = start_pair(cluster)
    writer, reader = (cluster.open_device("my_notes") for _ in range(2))
    new_primary.run_sql("SELECT pg_promote()")
    cluster.database = new_primary
    start_synchronous_standby(cluster, new_primary, "db3")
    # A push that reached the deposed primary would commit there too.
    cluster.run_sql("INSERT INTO notes (owner_id, body) VALUES (2, 'only on the new primary')")
    cluster.open_device("my_notes", owner_id=2)
    writer.run_mutation("create_note", body="confirmed after the failover")
    cluster.wait_for_value("SELECT count(*) FROM notes", 2)
    writer.wait_until_settled()
    reader.wait_until_settled()
    wait_for_saved_history(cluster)
    cluster.directory /= "old_side"
    wait_until(lambda: old_primary.run_sql("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'") == "0", "db2 has left")
    start_synchronous_standby(cluster, old_primary, "db3")

    cluster.nodes[0].stop()
    proxy.downstream_byte_limit = 0
    if not has_trigger:
        old_primary.stop()
        old_primary.start()
    node = cluster.nodes[0]
    is_ready = node.is_ready
    node.is_ready = lambda: is_ready() or "the primary is deposed" in node.log_path.read_text()
    node.start()
    is_emptied = is_true_within(lambda: not reader.get_rows("my_notes"), 15)
    require_promise(not is_emptied, f"the confirmed row is gone from a list that is {reader.last_results['my_notes']['status']}")
    if has_trigger:
        proxy.downstream_byte_limit = None
        reader.wait_until_settled(timeout_s=90)


run_reproducer(check)
