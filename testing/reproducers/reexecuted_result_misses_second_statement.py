"""QU10, P3: a re-executed result shows both statements of a mutation on a row that one names by its key, and the other finds by a condition.

Control: a node maintains the query.
"""

from harness import run_reproducer
from reexecuted_writes_support import OWN, check_mutation


def check_keyed_row(cluster, has_trigger):
    sql = f"UPDATE jobs SET note = :note WHERE id = :id AND {OWN};\nUPDATE jobs SET status = 'closed' WHERE code = :code AND {OWN}"
    check_mutation(cluster, has_trigger, "text", sql, id=1, note="done", code="GAS")


run_reproducer(check_keyed_row)
