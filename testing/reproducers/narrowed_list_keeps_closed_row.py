"""A job that a pending write has closed leaves when an update narrows its list to assigned jobs.

Control: the new condition is in a parent of the list.
"""

from derived_update_support import ALL_JOBS, check_closed_row
from harness import run_reproducer

OPEN_JOBS = ALL_JOBS + " AND status = 'assigned' ORDER BY id"
DERIVED_QUERIES = {"open_jobs": OPEN_JOBS, "job_list": "SELECT id, title, status FROM open_jobs ORDER BY id"}

run_reproducer(lambda cluster, has_trigger: check_closed_row(cluster, False, {"job_list": OPEN_JOBS} if has_trigger else DERIVED_QUERIES))
