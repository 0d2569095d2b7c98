"""A default does not store the newer claim for a pending write that the SDK of 0.2.0 has saved.

Its store does not have the claims under which it made the write. Control: the claim does not change.
"""

from depot_support import MUTATIONS, QUERIES, SCHEMA, create_depot_token
from harness import require_promise, run_reproducer
from release_support import open_released_device


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = open_released_device(cluster, "usages", create_depot_token(cluster, 3))
    device.set_online(False)
    device.run_mutation("log_part", id=1)
    device.token = create_depot_token(cluster, 4 if has_trigger else 3)
    device.restart()
    device.wait_until_settled()
    depot_id = cluster.run_sql("SELECT depot_id FROM part_usages")
    require_promise(depot_id == "3" or (depot_id == "" and device.get_rejections()),
                    f"depot_id is {depot_id!r}; expected 3 or a rejection")


run_reproducer(check)
