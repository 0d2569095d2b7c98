"""A CHECK of one column is no guard, so the write after a rejected one of its row is applied.

Control: `hours` has no CHECK.
"""

from harness import require_promise, run_reproducer
from triage_support import MUTATIONS, QUERIES, SCHEMA


def check(cluster, has_trigger):
    cluster.start(SCHEMA + "ALTER TABLE orders ADD CHECK (hours >= 0);" * has_trigger, QUERIES, MUTATIONS)
    device = cluster.open_device("next_orders")
    device.set_online(False)
    device.run_mutation("move_order", id=2, due_day=21, urgency=1)
    device.run_mutation("move_order", id=2, due_day=22, urgency=9)
    device.run_mutation("close_order", id=2, hours="2.50")
    device.set_online(True)
    device.wait_until_settled()
    rejections = [(rejection["mutation"], rejection["code"]) for rejection in device.get_rejections()]
    expected = [("move_order", "23514")]
    require_promise(rejections == expected, f"the rejections are {rejections}; expected {expected}")


run_reproducer(check)
