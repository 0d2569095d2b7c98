"""After a rejection, a write with a trigger whose row the office has changed runs each trial once, with its cached plans.

Control: no write is rejected.
"""

from harness import run_reproducer
from trial_cost_support import check_call_count

# The first attempt, one trial with the write's arguments, four for each of three texts, two for each of two integers, and the write.
CALLS_PER_WRITE_MAX = 1 + 1 + 3 * 4 + 2 * 2 + 1

run_reproducer(lambda cluster, has_trigger: check_call_count(cluster, has_trigger, "UPDATE jobs SET minutes = 1", CALLS_PER_WRITE_MAX))
