"""After a restore that has lost a day of Wicklow, at least 95% of the uncontested writes come back by themselves.

Each technician works on five jobs. After the restore, the dispatchers work for some hours at the rates of examples/wicklow/README.md,
and then all devices return at once. A write is uncontested if no dispatcher has changed its job since the restore.
WICKLOW_DEVICE_COUNT and WICKLOW_HOURS set the size, and WICKLOW_ANNOTATIONS=0 removes `-- after restore: apply`.
Control: there is no restore.
"""

import collections
import json
import os
import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import require_promise, run_command, run_reproducer, wait_until
from operator_support import create_base_backup, restore_base_backup, run_muster

DIRECTORY = Path(__file__).resolve().parents[2] / "examples" / "wicklow"
DEVICE_COUNT, HOUR_COUNT = int(os.environ.get("WICKLOW_DEVICE_COUNT", "12")), int(os.environ.get("WICKLOW_HOURS", "8"))
JOB_COUNT = 5
# The share of today's and of the other open jobs that dispatchers change in an hour, and the deliveries per technician.
TODAY_RATE, OTHER_RATE, RESTOCK_RATE = 0.0137, 0.092, 0.125
NOW = "2027-01-06T12:00:00Z"
TECHNICIANS_SQL = f"""SELECT json_agg(technician ORDER BY id) FROM (
    SELECT t.id, depot_id, region_id, ARRAY(SELECT part_id FROM depot_stock WHERE depot_id = t.depot_id ORDER BY 1) AS part_ids,
           (SELECT id FROM time_entries WHERE technician_id = t.id AND ended_at IS NULL) AS timer_id,
           (SELECT id FROM jobs WHERE status = 'unassigned' AND depot_id = t.depot_id AND required_skills <@ t.skills
            ORDER BY md5(id::text || t.id) LIMIT 1) AS unassigned_id,
           ARRAY(SELECT json_build_object('id', id, 'task_ids', ARRAY(SELECT id FROM job_tasks WHERE job_id = jobs.id AND completed_at IS NULL ORDER BY 1))
                 FROM jobs WHERE technician_id = t.id AND status = 'assigned' ORDER BY priority, due_at, id LIMIT {JOB_COUNT}) AS jobs
    FROM technicians AS t JOIN depots ON depots.id = depot_id WHERE is_active) AS technician"""
REASSIGN_SQL = """UPDATE jobs SET status = 'assigned', hold_reason = NULL, technician_id = (
    SELECT min(id) FROM technicians WHERE depot_id = jobs.depot_id AND is_active AND id IS DISTINCT FROM technician_id) WHERE id = ANY ('{{{}}}')"""
REPRIORITISE_SQL = "UPDATE jobs SET priority = priority % 5 + 1 WHERE id = ANY ('{{{}}}')"


def list_job_writes(technician, job_index, generator):
    """Each write has the id of the job that it belongs to, its mutation and its arguments."""
    job = technician["jobs"][job_index]
    note_id, timer_id, new_job_id, task_id, usage_id = (str(uuid.UUID(int=generator.getrandbits(128))) for _ in range(5))
    on_job, note = {"job_id": job["id"], "occurred_at": NOW}, {"note_id": note_id, "photo_keys": [], "occurred_at": NOW}
    writes = [("stop_timer", {"time_entry_id": technician["timer_id"], "occurred_at": NOW})] * bool(job_index == 0 and technician["timer_id"])
    writes += [("start_job", on_job), ("start_timer", on_job | {"time_entry_id": timer_id, "activity": "work"}),
               *(("complete_task", {"task_id": key, "reading": None, "occurred_at": NOW}) for key in job["task_ids"]),
               ("create_note", on_job | note | {"body": "first", "is_customer_visible": False}),
               ("edit_note", note | {"body": "second", "expected_revision": 1}),
               ("log_part", on_job | {"usage_id": usage_id, "part_id": generator.choice(technician["part_ids"]), "quantity": 1}),
               ("stop_timer", {"time_entry_id": timer_id, "occurred_at": NOW})]
    if job_index == 0:
        writes += [("delete_note", {"note_id": note_id}), ("create_follow_up_job", {
            "job_id": new_job_id, "parent_job_id": job["id"], "priority": 3, "title": "Return", "due_at": None, "occurred_at": NOW,
            "task_id": task_id, "task_label": "Fit"})]
    writes.append(("hold_job", {"job_id": job["id"], "hold_reason": "parts"}) if job_index == 1
                  else ("close_job", on_job | {"outcome": "completed", "resolution": "done"}))
    claims = [(technician["unassigned_id"], "claim_job", {"job_id": technician["unassigned_id"]})] * bool(job_index == 2 and technician["unassigned_id"])
    return [(job["id"], *write) for write in writes] + claims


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


def start_wicklow(cluster):
    cluster.start_database((DIRECTORY / "schema.sql").read_text())
    run_command(*cluster.database.get_psql_command(), "-v", f"devices={DEVICE_COUNT}", "-v", f"rows={3700 * DEVICE_COUNT}", "-f", DIRECTORY / "seed.sql")
    directory = cluster.write_application({}, {})
    for name in ("queries.sql", "mutations.sql", "access.conf"):
        source = (DIRECTORY / name).read_text()
        (directory / name).write_text(source.replace("-- after restore: apply\n", "") if os.environ.get("WICKLOW_ANNOTATIONS") == "0" else source)
    run_muster(cluster, "deploy", directory)
    cluster.start_node()


def check(cluster, has_trigger):
    generator = random.Random(0)
    start_wicklow(cluster)
    technicians = [technician for technician in json.loads(cluster.run_sql(TECHNICIANS_SQL)) if len(technician["jobs"]) == JOB_COUNT]

    def open_device(technician):
        claims = {"technician_id": technician["id"], "depot_id": technician["depot_id"], "region_id": technician["region_id"]}
        return cluster.open_device(token=cluster.create_token(
            technician["id"], extra_claims=[word for name, value in claims.items() for word in ("--claim", f"{name}={value}")]))

    def list_reported_ids():
        return {(index, report["mutation_id"]) for index, device in enumerate(devices) for report in device.get_rejections()}

    with ThreadPoolExecutor(6) as executor:
        devices = list(executor.map(open_device, technicians))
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
