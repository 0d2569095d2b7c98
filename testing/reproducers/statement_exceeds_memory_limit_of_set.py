"""A pending statement that matches over 100,000 rows of a large set does not show in it.

Control: the statement matches 100 rows.
"""

from harness import run_reproducer
from set_statement_support import check_statements

run_reproducer(lambda cluster, has_trigger: check_statements(cluster, 100001 if has_trigger else 100),
               known_failure="the statement is not shown")
