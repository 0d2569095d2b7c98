"""A rejection reports the arguments that its write was made with, so that a retry stores the same document.

Control: the number has no trailing zero.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer


def check(cluster, has_trigger):
    cluster.start(f"{TICKET_SCHEMA} ALTER TABLE tickets ADD data jsonb;", TICKET_QUERIES, {"set_data": f"UPDATE tickets SET data = :data {OWN_ROW}"})
    device, price = cluster.open_device("next_tickets"), "1.10" if has_trigger else "1.15"
    device.send_line('{"id": 1, "op": "mutate", "mutation": "set_data", "args": {"id": 0, "data": {"price": ' + price + "}}}")
    reported_price = str(wait_for_verdicts(device)[0]["args"]["data"]["price"])
    require_promise(reported_price == price, f"the rejection has the number {reported_price}; expected {price}")


run_reproducer(check, known_failure="the rejection has the number 1.1;")
