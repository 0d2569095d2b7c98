"""A reassigned job that a pending write has closed leaves when an update narrows its list to assigned jobs.

Control: the job is not reassigned.
"""

from functools import partial

from derived_update_support import ALL_JOBS, check_closed_row
from harness import run_reproducer

QUERIES = {"job_list": ALL_JOBS + " AND status = 'assigned' ORDER BY id"}

run_reproducer(partial(check_closed_row, queries=QUERIES), known_failure="'status': 'closed'")
