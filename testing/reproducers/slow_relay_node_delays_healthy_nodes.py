"""P4: a relaying node with a slow link to the database delays no device, neither another node's nor its own.

The first node relays the slot, and its replication connection carries 500 kbit/s. A backfill changes 40,000 rows of
another user in transactions of 200 rows, which takes that link about three minutes. One device reconnects to the second
node, and another stays connected to the first.

Control: the second node's link is slow, which it does not use.
"""

import time

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Proxy, poll_until, require_promise, run_reproducer

ROW_COUNT = 40_000
BATCH_ROW_COUNT = 200
LINK_BYTES_PER_S = 62_500
SCHEMA = TICKET_SCHEMA + f"""
INSERT INTO tickets SELECT n, 2, now(), repeat('t', 60) FROM generate_series(1000, 999 + {ROW_COUNT}) n;
"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    proxy = Proxy(cluster.stack, cluster.database.port, marker=b"replication")
    proxy_url = cluster.database.url.replace(str(cluster.database.port), str(proxy.port))
    relay_node = cluster.start_node(proxy_url if has_trigger else None, partition_count=2)
    connected_device = cluster.open_device("next_tickets")
    second_node = cluster.start_node(None if has_trigger else proxy_url, partition_count=2)
    cluster.start_node(partition_count=2)
    cluster.wait_for_value("SELECT count(*) FROM pg_replication_slots", 1)
    assert connected_device.get_status()["url"].rstrip("/") == relay_node.url
    cluster.nodes = [second_node]
    device = cluster.open_device("next_tickets")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="renamed")

    proxy.downstream_bytes_per_s = LINK_BYTES_PER_S
    cluster.run_sql("".join(f"UPDATE tickets SET quantity = 1 WHERE id >= {first_id} AND id < {first_id + BATCH_ROW_COUNT};"
                            for first_id in range(1000, 1000 + ROW_COUNT, BATCH_ROW_COUNT)))
    start_time, delays_s = time.monotonic(), {}
    device.set_online(True)

    def record_delays():
        for name, own in (("reconnecting", device), ("connected", connected_device)):
            if own.get_rows("next_tickets")[0]["title"] == "renamed" and not own.get_status()["pending_write_count"] \
                    and not own.find_difference("next_tickets"):
                delays_s.setdefault(name, round(time.monotonic() - start_time, 1))
        return len(delays_s) == 2

    require_promise(poll_until(record_delays, SETTLE_TIMEOUT_S), f"after {SETTLE_TIMEOUT_S} s, the settled devices are {delays_s}")
    # The two nodes that have left the relay share one slot.
    cluster.wait_for_value("SELECT count(*) FROM pg_replication_slots", 2 if has_trigger else 1)
    return f"the devices settled after {delays_s} s"


run_reproducer(check)
