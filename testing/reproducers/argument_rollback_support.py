"""A query that has an argument in the device's catalog, and none in the next deployment."""

from access_support import try_deployment
from harness import TICKET_SCHEMA, wait_until
from stress_support import poll_until

QUERY = "SELECT id FROM tickets WHERE owner_id = :auth_owner_id AND id <= {} ORDER BY id"


def open_device_with_argument(cluster, has_earlier_version):
    """With `has_earlier_version`, a deployment without the argument comes first."""
    cluster.start_database(TICKET_SCHEMA)
    for bound in [3, ":last_id"] if has_earlier_version else [":last_id"]:
        assert not try_deployment(cluster, {"first_tickets": QUERY.format(bound), "one_ticket": QUERY.format(1)}, {}, "--keep-old")
    cluster.start_node()
    return cluster.open_device("one_ticket")


def remove_argument(cluster, is_broken, timeout_s):
    """Returns whether `is_broken` became true within `timeout_s` without a reconnect, which always brings the newest catalog."""
    node = cluster.nodes[0]
    socket_count = len(node.proxy.sockets)
    load_count = node.log_path.read_text().count("loaded catalogs")
    assert not try_deployment(cluster, {"first_tickets": QUERY.format(5), "one_ticket": QUERY.format(1)}, {}, "--keep-old")
    wait_until(lambda: node.log_path.read_text().count("loaded catalogs") > load_count, "the node has read the deployment")
    return poll_until(is_broken, timeout_s) and len(node.proxy.sockets) == socket_count
