"""`successor_from_physical_backup_rejects_replayed_update.py` with `track_commit_timestamp`, which dates each row.

Control: the backup is taken after the first deployment.
"""

import successor_from_physical_backup_rejects_replayed_update
from harness import run_reproducer


def check(cluster, has_trigger):
    successor_from_physical_backup_rejects_replayed_update.check(cluster, has_trigger, track_commit_timestamp="on")


run_reproducer(check)
