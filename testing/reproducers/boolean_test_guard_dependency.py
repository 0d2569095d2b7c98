"""A revision guard inside a boolean test, such as IS NOT FALSE, must not let an edit overwrite another writer.

A refusal at `muster deploy` keeps the promise.
Control: the equivalent guard `revision IS NULL OR revision = :expected_revision`.
"""

from harness import OWN_ROW, run_reproducer
from pushes_support import check_dependent_edits

GUARDS = {
    "is_not_false": "revision = :expected_revision IS NOT FALSE",
    "is_distinct_from_false": "(revision = :expected_revision) IS DISTINCT FROM false",
    "inequality_is_false": "revision <> :expected_revision IS FALSE",
}
CONTROL_GUARDS = {"is_null_or_equal": "(revision IS NULL OR revision = :expected_revision)"}


def check(cluster, has_trigger):
    mutations = {name: f"UPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW} AND {guard}"
                 for name, guard in (GUARDS if has_trigger else CONTROL_GUARDS).items()}
    return check_dependent_edits(cluster, has_trigger, mutations)


run_reproducer(check)
