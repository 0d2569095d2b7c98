"""`commit_timestamp_admits_version_before_backup.py` without `track_commit_timestamp`.

Control: a clock mark follows the other program's write.
"""

from commit_timestamp_admits_version_before_backup import check
from harness import run_reproducer

run_reproducer(lambda cluster, has_trigger: check(cluster, has_trigger, "off"), known_failure="an uncontested edit is rejected")
