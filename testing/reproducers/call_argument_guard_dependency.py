"""A revision check in the argument of a function call must create a dependency, so that no edit overwrites another writer.

A refusal at `muster deploy` keeps the promise.
Control: the comparison is in the WHERE of the same SELECT.
"""

from harness import OWN_ROW, run_reproducer
from pushes_support import check_dependent_edits

GUARDS = {
    "comparison_argument": f"SELECT require_true(revision = :expected_revision, :auth_owner_id) FROM notes {OWN_ROW}",
    "subquery_argument": f"SELECT require_true(EXISTS (SELECT 1 FROM notes {OWN_ROW} AND revision = :expected_revision), :auth_owner_id)",
}
CONTROL_GUARDS = {"where_clause": f"SELECT require_true(true, :auth_owner_id) FROM notes {OWN_ROW} AND revision = :expected_revision"}


def check(cluster, has_trigger):
    mutations = {name: f"{guard};\nUPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW}"
                 for name, guard in (GUARDS if has_trigger else CONTROL_GUARDS).items()}
    return check_dependent_edits(cluster, has_trigger, mutations)


run_reproducer(check)
