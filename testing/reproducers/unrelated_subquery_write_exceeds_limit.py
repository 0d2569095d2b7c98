"""P2: a list with LIMIT 5 has at most 5 rows if the device can decide them. Nobody else writes.

Offline, the device finishes the step of order 50, which is outside the list and its spare rows, and creates three orders with an
open step each. The keys of `steps` are hashed. Control: the device finishes no step.
"""

from harness import require_promise, run_reproducer
from triage_support import DONE_AT, MUTATIONS, QUERIES, SCHEMA


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("next_orders", "unfinished_orders")
    device.set_online(False)
    if has_trigger:
        device.run_mutation("finish_step", order_id=50, number=1, done_at=DONE_AT, minutes=5)
    for index in range(3):
        device.run_mutation("create_order", id=200 + index, due_day=index)
        device.wait_until_idle()
    ids, expected = device.get_ids("unfinished_orders"), [200, 201, 202, 1, 2]
    require_promise(ids == expected, f"the list with LIMIT 5 has the ids {ids}; expected {expected}")


run_reproducer(check)
