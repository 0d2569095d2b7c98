"""An edited row that is reassigned stays until its verdict, also if an update derives its list from a parent that
tests a column which the device never had.

Control: the parent has no such condition.
"""

from derived_update_support import check_edited_row
from harness import run_reproducer

run_reproducer(lambda cluster, has_trigger: check_edited_row(cluster, " FROM jobs j", " AND j.minutes >= 0" if has_trigger else "", has_trigger))
