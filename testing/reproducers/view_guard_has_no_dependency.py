"""Regression test: the edit after a rejected one overwrites another writer if its guard reads a view.

Control: the guard reads the table.
"""

from guard_support import EDIT_SQL, check_second_edit
from harness import run_reproducer


def check(cluster, has_trigger):
    relation = "live_notes" if has_trigger else "notes"
    check_second_edit(cluster, f"-- access: public\n{EDIT_SQL} EXISTS (SELECT FROM {relation} AS n WHERE n.id = :id AND n.revision = :seen)")


run_reproducer(check)
