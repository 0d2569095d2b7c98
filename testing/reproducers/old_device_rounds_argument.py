"""The SDK of 5416902 rounds an argument to the `real` of its first use, and a later statement stores it in a `numeric`.

Control: the device has the current SDK.
"""

from harness import run_reproducer
from price_support import check_prices


def check(cluster, has_trigger):
    check_prices(cluster, ("estimate", "amount"), is_released_device=has_trigger)


run_reproducer(check, known_failure="expected 1234567.89")
