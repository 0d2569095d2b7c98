"""A node whose link to the database delays the change stream by a steady 1.2 s sends its devices to a node that is up to date.

Such a link also delays each push and fetch, although the lag does not grow.

Control: the link has no delay, and the device gets a change.
"""

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Proxy, poll_until, require_promise, run_reproducer

LINK_DELAY_S = 1.2


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    proxy = Proxy(cluster.stack, cluster.database.port, marker=b"replication")
    cluster.start_node(cluster.database.url.replace(str(cluster.database.port), str(proxy.port)), partition_count=2)
    device = cluster.open_device("next_tickets")
    second_node = cluster.start_node(partition_count=2, relay=False)

    if has_trigger:
        proxy.downstream_delay_s = LINK_DELAY_S
        require_promise(poll_until(lambda: (device.get_status()["url"] or "").rstrip("/") == second_node.url, SETTLE_TIMEOUT_S),
                        f"after {SETTLE_TIMEOUT_S} s, the device has not left the node with the delayed link")
    cluster.run_sql("UPDATE tickets SET title = 'renamed' WHERE id = 1")
    require_promise(poll_until(lambda: not device.find_difference("next_tickets"), SETTLE_TIMEOUT_S), "the device lacks the change")


run_reproducer(check)
