"""A restore that is declared while nodes still follow the old primary stops every device after the cutover, although no write is lost.

Control: the node leaves the old primary before the declaration.
"""

from harness import Postgres, Proxy, find_free_port, require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, run_muster, wait_for_saved_history
from promotion_support import MUTATIONS, QUERIES, SCHEMA, start_synchronous_standby


def start_with_copy(cluster):
    """Returns the node's proxy to the primary, a device, and a running copy of the database with its own standby."""
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    start_synchronous_standby(cluster, cluster.database, "db2")
    proxy = Proxy(cluster.stack, cluster.database.port)
    cluster.start_node(f"postgres://postgres@127.0.0.1:{proxy.port},127.0.0.1:{find_free_port()}/postgres?sslmode=disable")
    device = cluster.open_device("my_notes")
    device.set_online(False)
    copy = Postgres(cluster.stack, create_base_backup(cluster))
    copy.start()
    start_synchronous_standby(cluster, copy, "db3")
    return proxy, device, copy


def move_node(cluster, proxy, database):
    wait_for_saved_history(cluster)
    cluster.nodes[0].stop()
    cluster.database, proxy.target_port = database, database.port
    cluster.nodes[0].start()


def require_service(device):
    device.run_mutation("create_note", body="valid")
    device.set_online(True)
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write is tried")
    blocked_write = device.get_status()["blocked_write"]
    require_promise(not blocked_write, f"a device that lost nothing waits: {blocked_write}")


def check(cluster, has_trigger):
    proxy, device, copy = start_with_copy(cluster)
    if not has_trigger:
        move_node(cluster, proxy, copy)
    followed, cluster.database = cluster.database, copy
    run_muster(cluster, "restore", "--no-revocations")
    cluster.database = followed
    move_node(cluster, proxy, copy)
    require_service(device)


if __name__ == "__main__":
    run_reproducer(check)
