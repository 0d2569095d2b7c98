"""An edit of a row that is newer than a restore is rejected, if an older list shows an argument that is not named like a version.

Control: the device does not open that list.
"""

from cached_list_rejects_version_made_after_restore import check_edits
from harness import run_reproducer

run_reproducer(lambda cluster, has_trigger: check_edits(cluster, has_trigger, "seen"), known_failure="newer than the restore are rejected")
