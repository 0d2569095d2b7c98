"""A pending insert leaves a derived list when the value that it copied, and by which it matched, is rejected.

Control: the list is not derived.
"""

from copied_values_support import COPY_JOB, MY_JOBS, SCHEMA
from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, open_bundled_device


def check(cluster, has_trigger):
    query = "SELECT id, minutes FROM my_jobs WHERE minutes > 45 ORDER BY id" if has_trigger else MY_JOBS.format("AND minutes > 45")
    cluster.start(SCHEMA, {"my_jobs": MY_JOBS.format(""), "long_jobs": query}, MUTATIONS | {"copy_job": COPY_JOB})
    device = open_bundled_device(cluster, "my_jobs", "long_jobs")
    device.set_online(False)
    device.run_mutation("set_minutes", id=1, minutes=70)
    device.run_mutation("copy_job", id=1, new_id=9)
    assert device.get_ids("long_jobs") == [1, 5, 9]
    device.set_online(True)
    wait_until(lambda: device.get_rejections() and device.last_results["long_jobs"]["watermark"] == 1, "the first write is rejected")
    require_promise(device.get_ids("long_jobs") == [5], f"the list of jobs over 45 minutes has {device.get_rows('long_jobs')}")


run_reproducer(check)
