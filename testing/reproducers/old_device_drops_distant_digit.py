"""The SDK of 5416902 saves 0.50000001 as the `real` 0.5, and a later statement stores that in an unconstrained `numeric`.

A node could only reject every write of the mutation. Control: the device has the current SDK.
"""

from harness import run_reproducer
from price_support import check_prices


def check(cluster, has_trigger):
    check_prices(cluster, ("estimate", "amount"), (0.5, 19.99, 0.50000001), is_released_device=has_trigger, amount_type="numeric")


run_reproducer(check, known_failure="expected 0.50000001")
