"""A reassigned job that a pending write has closed leaves when an update narrows the parent of its list to assigned jobs.

Control: the job is not reassigned.
"""

from functools import partial

from derived_update_support import ALL_JOBS, check_closed_row
from harness import run_reproducer

QUERIES = {"open_jobs": ALL_JOBS + " AND status = 'assigned'", "job_list": "SELECT id, title, status FROM open_jobs ORDER BY id"}

run_reproducer(partial(check_closed_row, queries=QUERIES))
