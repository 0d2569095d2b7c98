"""QU10, P3: a re-executed result that has a row's key shows a pending update of its `char(n)` column.

Control: a node maintains the query.
"""

from harness import run_reproducer
from reexecuted_writes_support import OWN, check_mutation


def check_padded_column(cluster, has_trigger):
    check_mutation(cluster, has_trigger, "char(4)", f"UPDATE jobs SET status = :status WHERE id = :id AND {OWN}", id=1, status="done")


run_reproducer(check_padded_column, known_failure="the device showed the statuses")
