"""With two connections for fetches, one user's slow fetch leaves room for another user's fetch of 0.4 s.

Control: the pool has six connections.
"""

from harness import run_reproducer
from stress_support import require_room_beside_slow_fetch


def check(cluster, has_trigger):
    require_room_beside_slow_fetch(cluster, 2 if has_trigger else 6)


run_reproducer(check)
