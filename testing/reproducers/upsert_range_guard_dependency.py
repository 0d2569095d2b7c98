"""An upsert's guard `notes.revision <= excluded.revision` must create a dependency, so that no edit overwrites another writer.

The same holds if the guard names the argument directly. A refusal at `muster deploy` keeps the promise.
Control: a plain UPDATE with the same guard, and the upsert with `=`.
"""

from harness import OWN_ROW, run_reproducer
from pushes_support import check_dependent_edits

UPSERT_SQL = """INSERT INTO notes (id, owner_id, revision, body) VALUES (:id, :auth_owner_id, :expected_revision, :body)
ON CONFLICT (id) DO UPDATE SET body = excluded.body, revision = notes.revision + 1 WHERE notes.owner_id = :auth_owner_id"""
MUTATIONS = {
    "compare_excluded": f"{UPSERT_SQL} AND notes.revision <= excluded.revision",
    "compare_argument": f"{UPSERT_SQL} AND notes.revision <= :expected_revision",
}
CONTROL_MUTATIONS = {
    "plain_update": f"UPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW} AND revision <= :expected_revision",
    "equality": f"{UPSERT_SQL} AND notes.revision = excluded.revision",
}


def check(cluster, has_trigger):
    return check_dependent_edits(cluster, has_trigger, MUTATIONS if has_trigger else CONTROL_MUTATIONS)


run_reproducer(check)
