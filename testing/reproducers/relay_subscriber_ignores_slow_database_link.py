"""P4: a node that reads a healthy relay sends its devices away if its own link to the database is slow.

Each of its database connections carries 100 kbit/s, so a list of 2 MB takes 160 s. The relaying node's link is fast, but the
device reaches that node only once the slow node reports its problem. Control: no link is slow.
"""

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Proxy, poll_until, require_promise, run_reproducer

LINK_BYTES_PER_S = 12_500
SCHEMA = TICKET_SCHEMA + "INSERT INTO tickets SELECT n, 1, '2031-01-01Z', repeat(md5(n::text), 64) FROM generate_series(1000, 1999) n;"
SLOT_COUNT_SQL = "SELECT count(*) FROM pg_replication_slots"


def check(cluster, has_trigger):
    relay_node = cluster.start(SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    proxy = Proxy(cluster.stack, cluster.database.port, marker=b"replication", is_marker_inverted=True)
    slow_node = cluster.start_node(cluster.database.url.replace(str(cluster.database.port), str(proxy.port)))
    cluster.wait_for_value(SLOT_COUNT_SQL, 1)
    relay_node.proxy.is_downstream_paused = True
    cluster.nodes = [slow_node]
    device = cluster.open_device("next_tickets")
    proxy.downstream_bytes_per_s = LINK_BYTES_PER_S if has_trigger else None
    device.subscribe("all_tickets")

    def is_list_current():
        # With a slot of its own, the node would have the evidence that this script withholds.
        if cluster.run_sql(f"SELECT status ->> 'problem' LIKE '%slow%' AND ({SLOT_COUNT_SQL}) = 1 FROM muster.nodes WHERE url = '{slow_node.url}'") == "t":
            relay_node.proxy.is_downstream_paused = False
        return device.last_results["all_tickets"]["status"] == "current"

    require_promise(poll_until(is_list_current, SETTLE_TIMEOUT_S), f"the list is not current after {SETTLE_TIMEOUT_S} s")


run_reproducer(check)
