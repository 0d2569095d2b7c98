"""In seeded offline histories, no edit overwrites what its device had not seen, and no write is both applied and reported.

Guards are in statements, views, functions, procedures and triggers. Statements, triggers, rules and cascades raise the versions.
`SEED` selects another history.
Control: no two writers share a row and every write is valid, so none may be rejected.
"""

import os
from collections import Counter

from harness import require_promise, run_reproducer
from write_history_support import History

ROUND_COUNT, WRITE_COUNT = 3, 100


def check(cluster, has_trigger):
    history = History(cluster, int(os.environ.get("SEED", "1")), has_conflicts=has_trigger)
    for _ in range(ROUND_COUNT):
        history.run_round(WRITE_COUNT)
    history.check_writes()
    outcomes = Counter(write.rejection_code or "applied" for write in history.writes if write.kind == "edit")
    require_promise(has_trigger or not any(write.rejection_code for write in history.writes), f"valid writes were rejected: {outcomes}")
    assert outcomes["applied"] and (outcomes["dependency_rejected"] or not has_trigger), outcomes
    return f"(edits: {dict(outcomes)})"


run_reproducer(check)
