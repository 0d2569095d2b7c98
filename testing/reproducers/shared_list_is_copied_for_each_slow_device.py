"""A node stays within the memory formula in "Sizing" while many slow devices download a large list.

80 devices of one tenant reconnect over links of 20 kB/s, and open the same list of 30 MB.

Control: the same devices reconnect, and only two open the list.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from stress_support import INPUT_FACTOR, get_peak_memory_mb, limit_memory, poll_until

DEVICE_COUNT = 80 * INPUT_FACTOR
LIMITS = {"view_memory_mb": 256, "set_memory_mb": 128, "push_memory_mb": 32}
FORMULA_MB = (LIMITS["view_memory_mb"] + LIMITS["set_memory_mb"] + 1.5 * LIMITS["push_memory_mb"] + 3) * 4 / 3 + 1024
SCHEMA = TICKET_SCHEMA + """
CREATE TABLE manuals (id bigint PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
INSERT INTO manuals
SELECT n, 1, (SELECT string_agg(encode(sha512((n || ' ' || part)::bytea), 'base64'), '') FROM generate_series(1, 22) part)
FROM generate_series(1, 15000) n;
"""
QUERIES = {**TICKET_QUERIES, "manuals": "SELECT id, body FROM manuals WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 20000"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    node = cluster.start_node(partition_count=2, **LIMITS)
    limit_memory(node.process, FORMULA_MB)
    devices = [cluster.open_device("next_tickets", token=cluster.create_token(1, f"user{index}")) for index in range(DEVICE_COUNT)]
    for device in devices:
        device.set_online(False)
    for device in devices[:DEVICE_COUNT if has_trigger else 2]:
        device.subscribe("manuals")
    node.proxy.downstream_bytes_per_s = 20_000
    for device in devices:
        device.set_online(True)
    # The node is stopped at twice the formula, to protect the machine.
    poll_until(lambda: get_peak_memory_mb(node.process) > 2 * FORMULA_MB, 20)
    peak_mb = get_peak_memory_mb(node.process)
    node.stop()
    detail = f"with one view of 30 MB, the node's memory reached {peak_mb} MB; the formula gives {FORMULA_MB:.0f} MB"
    require_promise(peak_mb <= FORMULA_MB, detail)
    return detail


run_reproducer(check)
