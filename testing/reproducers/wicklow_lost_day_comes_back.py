"""After a restore that has lost a day of Wicklow, at least 95% of the uncontested writes come back by themselves.

Each technician works on five jobs. After the restore, the dispatchers work for some hours at the rates of examples/wicklow/README.md,
and then all devices return at once. A write is uncontested if no dispatcher has changed its job since the restore.
WICKLOW_DEVICE_COUNT and WICKLOW_HOURS set the size, and WICKLOW_ANNOTATIONS=0 removes `-- after restore: apply`.
Control: there is no restore.
"""

import collections
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, restore_base_backup
from wicklow_support import JOB_COUNT, REASSIGN_SQL, REPRIORITISE_SQL, list_job_writes, open_device, start_wicklow

DEVICE_COUNT, HOUR_COUNT = int(os.environ.get("WICKLOW_DEVICE_COUNT", "12")), int(os.environ.get("WICKLOW_HOURS", "8"))
# The share of today's and of the other open jobs that dispatchers change in an hour, and the deliveries per technician.
TODAY_RATE, OTHER_RATE, RESTOCK_RATE = 0.0137, 0.092, 0.125


def run_dispatchers(cluster, technicians, generator):
    """Returns the ids of the jobs that they have changed."""
    today_ids = {job["id"] for technician in technicians for job in technician["jobs"]}
    open_ids = cluster.run_sql("SELECT id FROM jobs WHERE status IN ('unassigned', 'assigned', 'in_progress', 'on_hold') ORDER BY 1").split()
    changed_ids = [key for key in open_ids if generator.random() > (1 - (TODAY_RATE if key in today_ids else OTHER_RATE)) ** HOUR_COUNT]
    # One change in eleven is of the priority.
    cluster.run_sql(REPRIORITISE_SQL.format(",".join(changed_ids[::11])) + ";" + REASSIGN_SQL.format(",".join(set(changed_ids) - set(changed_ids[::11]))))
    cluster.run_sql("".join(
        f"UPDATE depot_stock SET quantity_on_hand = quantity_on_hand + 5 WHERE (depot_id, part_id) = ({technician['depot_id']}, {generator.choice(technician['part_ids'])});"
        for technician in generator.choices(technicians, k=round(RESTOCK_RATE * HOUR_COUNT * len(technicians)))))
    return set(changed_ids)


def check(cluster, has_trigger):
    generator = random.Random(0)
    technicians = start_wicklow(cluster, DEVICE_COUNT)

    def list_reported_ids():
        return {(index, report["mutation_id"]) for index, device in enumerate(devices) for report in device.get_rejections()}

    with ThreadPoolExecutor(6) as executor:
        devices = list(executor.map(lambda technician: open_device(cluster, technician), technicians))
    backup_directory = create_base_backup(cluster)
    writes = [[] for _ in devices]
    for job_index in range(JOB_COUNT):
        for technician, device, device_writes in zip(technicians, devices, writes, strict=True):
            for write in list_job_writes(technician, job_index, generator):
                device.run_mutation(write[1], **write[2])
                device_writes.append(write)
        for device in devices:
            device.wait_until_settled()
    rejected_ids = list_reported_ids()
    for device in devices:
        device.set_online(False)
    if has_trigger:
        restore_base_backup(cluster, backup_directory)
    changed_ids = run_dispatchers(cluster, technicians, generator)
    start_time = time.monotonic()
    for device in generator.sample(devices, len(devices)):
        device.set_online(True)
    wait_until(lambda: int(cluster.run_sql("SELECT coalesce(sum(sequence), 0) FROM muster.write_streams")) == sum(map(len, writes)),
               "every write has a verdict", 30 + 5 * DEVICE_COUNT)
    duration_s = time.monotonic() - start_time
    for device in devices:
        device.wait_until_settled()
    wait_until(lambda: len(list_reported_ids()) == int(cluster.run_sql("SELECT count(*) FROM muster.rejections")), "the devices have their reports")
    reported_ids = list_reported_ids()
    # By whether it is uncontested, and whether it has come back.
    counts = collections.Counter((job_id not in changed_ids, (index, number) not in reported_ids) for index, device_writes in enumerate(writes)
                                 for number, (job_id, *_) in enumerate(device_writes, 1) if (index, number) not in rejected_ids)
    uncontested_count = counts[True, True] + counts[True, False]
    summary = (f"{counts[True, True]} of {uncontested_count} uncontested writes and {counts[True, True] + counts[False, True]} of all "
               f"{counts.total()} have come back in {duration_s:.1f} s")
    assert uncontested_count > 40 * len(devices), summary
    require_promise(counts[True, True] >= 0.95 * uncontested_count, summary)
    return summary


run_reproducer(check)
