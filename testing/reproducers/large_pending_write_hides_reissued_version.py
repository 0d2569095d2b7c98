"""`earlier_pending_write_hides_reissued_version.py` with an earlier write that changes more than 100 rows.

Control: there are no earlier writes.
"""

from earlier_pending_write_hides_reissued_version import check
from harness import run_reproducer

run_reproducer(lambda cluster, has_trigger: check(cluster, has_trigger, 200))
