"""The SDK of 0.2.0 has rounded a pending write's argument to the `real` of its first use, and a later statement stores it in a `numeric`.

The write is rejected with a reason if that `real` stands for several amounts. Control: the device has the current SDK.
"""

from harness import run_reproducer
from price_support import check_prices


def check(cluster, has_trigger):
    check_prices(cluster, ("estimate", "amount"), (0.01, 12345.67, -131071.99, 200000, 0), is_released_device=has_trigger,
                 ambiguous_prices=(1234567.89, 1000000.01, -200000.01))


run_reproducer(check)
