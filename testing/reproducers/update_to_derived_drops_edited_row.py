"""An edited row that is reassigned stays until its verdict, also if an update derives its list from a parent with a
join by a foreign key and a further condition that the row passes.

Control: the parent has neither.
"""

from derived_update_support import check_edited_row
from harness import run_reproducer

JOINED_PARENT = (", s.name FROM jobs j JOIN sites s ON s.id = j.site_id", " AND j.site_id < 9")

run_reproducer(lambda cluster, has_trigger: check_edited_row(cluster, *JOINED_PARENT if has_trigger else [" FROM jobs j"]))
