"""After a rejection, a write with a declared trigger whose row the office has changed runs once, with its cached plans.

Control: no write is rejected.
"""

from harness import run_reproducer
from trial_cost_support import check_call_count

run_reproducer(lambda cluster, has_trigger: check_call_count(
    cluster, has_trigger, "UPDATE jobs SET minutes = 1", "-- no version: set_updated_at\n"))
