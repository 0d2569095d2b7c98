"""On a full disk, a restart does not take a composed query back behind a checkpoint that it has shown.

The checkpoint pushes two written groups with keys of 900 kB beyond the LIMIT, and SQLite cannot cache those keys until the commit.
Control: the disk is not full.
"""

from derived_update_support import SITE_SQL
from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, SmallDisk

QUERIES = {"totals": "-- inputs: jobs\nSELECT title, sum(minutes) AS total FROM jobs WHERE owner_id = :auth_owner_id "
                     "GROUP BY title ORDER BY total DESC LIMIT 2"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + SITE_SQL, QUERIES, MUTATIONS)
    disk = SmallDisk(cluster, size_mb=30)
    device = disk.open_device("totals")
    for job_id in (4, 5):
        device.run_mutation("rename_job", id=job_id, title=str(job_id) * 900_000)
    if has_trigger:
        disk.fill_disk()
    cluster.run_sql("UPDATE jobs SET minutes = minutes + 100 WHERE id <= 2")

    def list_totals() -> list[int]:
        return [int(row["total"]) for row in device.get_rows("totals")]

    expected_totals = [120, 110, 50, 40]
    wait_until(lambda: list_totals() == expected_totals, lambda: f"the checkpoint is shown; the totals are {list_totals()}")
    device.restart("--offline")
    require_promise(list_totals() == expected_totals, f"the totals {expected_totals} are {list_totals()} after a restart")


run_reproducer(check)
