"""A node's memory grows with the definitions that deployments add, and not with the unchanged ones of every catalog.

The application has 200 queries of 60 columns, and each of 8 deployments adds one more. Control: they deploy the same application.
"""

from harness import require_promise, run_reproducer
from stress_support import get_peak_memory_mb

QUERY_COUNT, DEPLOYMENT_COUNT = 200, 8
# A copy of each catalog would take twice as much.
GROWTH_MB_MAX = 35
COLUMNS = [f"value_{index}" for index in range(60)]
SCHEMA = f"CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, {', '.join(f'{name} int' for name in COLUMNS)}); INSERT INTO items VALUES (1, 1)"


def create_queries(count):
    return {f"items_{index}": f"SELECT id, {', '.join(COLUMNS)} FROM items WHERE owner_id = :auth_owner_id AND id <> {-index} ORDER BY id" for index in range(count)}


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, create_queries(QUERY_COUNT), {})
    device = cluster.open_device("items_0")
    sizes_mb = []
    for count in range(1, DEPLOYMENT_COUNT + 1):
        cluster.deploy_application(create_queries(QUERY_COUNT + count * has_trigger))
        cluster.wait_for_nodes()
        sizes_mb.append(get_peak_memory_mb(node.process))
    device.wait_until_settled()
    require_promise(sizes_mb[-1] - sizes_mb[1] <= GROWTH_MB_MAX, f"after each deployment, the node's peak memory is {sizes_mb} MB")
    return f"with {sizes_mb} MB"


run_reproducer(check)
