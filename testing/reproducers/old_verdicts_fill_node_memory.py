"""A node holds neither all of a device's old rejections nor all of its old write streams.

The device has 20,000 of each from earlier years. It must still get each new verdict, also beyond a restart of PostgreSQL, after which the node
sends every rejection. Control: it has none.
"""

from harness import poll_until, require_promise, run_reproducer

OLD_COUNT = 20_000
VIEW_BYTES_MAX = 1 << 20


def reject_write(device):
    device.run_mutation("rename_ticket", id=1, title="renamed")
    device.run_mutation("rename_ticket", id=1000, title="no such row")


def check(cluster, has_trigger):
    node = cluster.start()
    device = cluster.open_device("next_tickets")
    reject_write(device)
    device.wait_until_settled()
    for table in ("write_streams", "rejections"):
        cluster.run_sql(f"""INSERT INTO muster.{table} SELECT (jsonb_populate_record(own, jsonb_build_object('stream_id', gen_random_uuid()))).*
                            FROM muster.{table} AS own, generate_series(1, {OLD_COUNT * has_trigger}) AS number""")

    def restart_node():
        node.stop()
        node.start()

    def restart_database():
        cluster.database.stop()
        cluster.database.start()
    for count, restart in enumerate([lambda: None, restart_node, device.restart, restart_database], start=2):
        device.set_online(False)
        reject_write(device)
        restart()
        device.set_online(True)
        device.wait_until_settled()
        require_promise(len(device.get_rejections()) == count, f"expected {count} rejections, got {device.get_rejections()}")
        is_small = poll_until(lambda: node.get_metric("muster_view_memory_bytes") < VIEW_BYTES_MAX, 10)
        require_promise(is_small, f"the node's views take {node.get_metric('muster_view_memory_bytes'):.0f} bytes")


run_reproducer(check)
