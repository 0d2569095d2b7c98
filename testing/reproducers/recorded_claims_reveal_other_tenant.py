"""The verdict on a write with unverified recorded claims does not tell whether another tenant has a value.

While offline, a device of tenant 1 is given an unsigned token that names tenant 2, and writes. It pushes with its own
token.
Control: the device keeps its own token.
"""

from harness import run_reproducer
from recorded_claims_support import MUTATIONS, QUERIES, SCHEMA, compare_verdicts


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    compare_verdicts(cluster, has_trigger)


run_reproducer(check)
