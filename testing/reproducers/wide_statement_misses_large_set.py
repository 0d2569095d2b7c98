"""A pending statement shows in a large set although it matches too many rows to store their images.

Control: the statement matches 100 rows.
"""

from harness import run_reproducer
from set_statement_support import check_statements

run_reproducer(lambda cluster, has_trigger: check_statements(cluster, 10001 if has_trigger else 100))
