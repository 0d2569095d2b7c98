"""A pending statement without a key shows in a large set and in a query that is derived from it, also after a restart.

Control: the statement matches only three rows.
"""

from harness import run_reproducer
from set_statement_support import check_statements

run_reproducer(lambda cluster, has_trigger: check_statements(cluster, 10000 if has_trigger else 3))
