"""P2, "no lists emptied by mistake": a rollback restores the confirmed row. Nobody else writes.

The write to an order's only step violates a CHECK, and is rejected while the list of steps is closed. It is then reopened offline.
Control: the list stays open.
"""

from harness import require_promise, run_reproducer
from triage_support import DONE_AT, MUTATIONS, QUERIES, SCHEMA


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("next_orders")
    device.subscribe("order_steps", order_id=2)
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("finish_step", order_id=2, number=1, done_at=DONE_AT, minutes=5000)
    device.wait_until_idle()
    if has_trigger:
        device.unsubscribe("order_steps")
    device.set_online(True)
    device.wait_until_settled()
    assert [rejection["code"] for rejection in device.get_rejections()] == ["23514"], device.get_rejections()
    device.set_online(False)
    if has_trigger:
        device.subscribe("order_steps", order_id=2)
    device.wait_until_idle()
    result, expected = device.last_results["order_steps"], device.get_expected_rows("order_steps")
    require_promise(result["rows"] == expected, f"order_steps is {result['status']} with the rows {result['rows']}; expected {expected}")


run_reproducer(check)
