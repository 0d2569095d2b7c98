"""One rejection does not multiply the cost of the later writes with a trigger, if nobody else has changed their rows.

Control: no write is rejected.
"""

from harness import run_reproducer
from trial_cost_support import check_call_count

run_reproducer(lambda cluster, has_trigger: check_call_count(cluster, has_trigger, "SELECT"))
