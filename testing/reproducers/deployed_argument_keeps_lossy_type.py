"""Regression test: in a mutation that 5416902 deployed, an argument has the type of its first use, and a later statement stores it rounded.

Control: the first use is exact.
"""

from harness import run_reproducer
from price_support import check_prices


def check(cluster, has_trigger):
    check_prices(cluster, ("estimate", "amount") if has_trigger else ("amount", "estimate"),
                 (1234567.89, 12345.67, 1234567.25, 0.01, 1234567.9, 1000000, 1000000.01))


run_reproducer(check)
