"""Starts the Wicklow example, and lists the writes of a technician's day."""

import json
import os
import uuid
from pathlib import Path

from harness import run_command
from operator_support import run_muster

DIRECTORY = Path(__file__).resolve().parents[2] / "examples" / "wicklow"
JOB_COUNT = 5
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


def start_wicklow(cluster, device_count):
    """Returns the technicians that have `JOB_COUNT` assigned jobs."""
    cluster.start_database((DIRECTORY / "schema.sql").read_text())
    run_command(*cluster.database.get_psql_command(), "-v", f"devices={device_count}", "-v", f"rows={3700 * device_count}", "-f", DIRECTORY / "seed.sql")
    directory = cluster.write_application({}, {})
    for name in ("queries.sql", "mutations.sql", "access.conf"):
        source = (DIRECTORY / name).read_text()
        (directory / name).write_text(source.replace("-- after restore: apply\n", "") if os.environ.get("WICKLOW_ANNOTATIONS") == "0" else source)
    run_muster(cluster, "deploy", directory)
    cluster.start_node()
    return [technician for technician in json.loads(cluster.run_sql(TECHNICIANS_SQL)) if len(technician["jobs"]) == JOB_COUNT]


def open_device(cluster, technician):
    claims = {"technician_id": technician["id"], "depot_id": technician["depot_id"], "region_id": technician["region_id"]}
    return cluster.open_device(options=("--catalog", cluster.export_catalog()), token=cluster.create_token(
        technician["id"], extra_claims=[word for name, value in claims.items() for word in ("--claim", f"{name}={value}")]))
