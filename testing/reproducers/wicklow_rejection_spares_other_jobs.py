"""In Wicklow, the rejected writes of a reassigned job put no other write in doubt, although dispatchers have changed every job.

Control: no job is reassigned.
"""

import random

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer
from wicklow_support import JOB_COUNT, REASSIGN_SQL, REPRIORITISE_SQL, list_job_writes, open_device, start_wicklow


def check(cluster, has_trigger):
    technician, generator = start_wicklow(cluster, 12)[0], random.Random(0)
    device = open_device(cluster, technician)
    # A device that has received no position has seen no row version.
    device.subscribe("my_profile")
    device.wait_for_commits()
    device.set_online(False)
    writes = [write for job_index in range(JOB_COUNT) for write in list_job_writes(technician, job_index, generator)]
    for _, name, arguments in writes:
        device.run_mutation(name, **arguments)
    job_ids = [job["id"] for job in technician["jobs"]]
    cluster.run_sql(REPRIORITISE_SQL.format(",".join(job_ids)) + ";" + REASSIGN_SQL.format(job_ids[0] if has_trigger else ""))
    device.set_online(True)
    rejections = {(writes[own["mutation_id"] - 1][0], own["code"]) for own in wait_for_verdicts(device)}
    require_promise(rejections == ({(job_ids[0], "no_row")} if has_trigger else set()), f"the rejections by job are {rejections}")
    require_promise(cluster.run_sql("SELECT count(*) FROM muster.recovered_versions") == "0", "writes ran in SERIALIZABLE transactions")


run_reproducer(check)
