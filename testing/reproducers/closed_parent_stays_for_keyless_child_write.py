"""P2, P3, B1: a job that a pending write closes or deletes leaves every list, also after an update of its tasks without a key.

No list has the column of that update's guard, so the job's total is unknown. Control: the tasks are updated by their keys.
"""

from harness import require_promise, run_reproducer

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text, status text NOT NULL DEFAULT 'open');
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs ON DELETE CASCADE, owner_id int NOT NULL, minutes int);
INSERT INTO jobs SELECT n, 1, 'old' FROM generate_series(1, 3) n; INSERT INTO tasks SELECT n, (n + 1) / 2, 1, n FROM generate_series(1, 6) n"""
OPEN_JOBS = "WHERE j.owner_id = :auth_owner_id AND j.status = 'open'"
QUERIES = {
    "open_jobs": f"SELECT j.id, j.title FROM jobs j {OPEN_JOBS} ORDER BY j.id",
    "job_totals": f"-- inputs: tasks\nSELECT j.id, j.title, sum(t.minutes) AS minutes FROM jobs j LEFT JOIN tasks t ON t.job_id = j.id {OPEN_JOBS} GROUP BY j.id ORDER BY j.id",
    "joined_totals": f"-- inputs: tasks\nSELECT j.id, j.title, sum(t.minutes) AS minutes FROM jobs j JOIN tasks t ON t.job_id = j.id {OPEN_JOBS} GROUP BY j.id ORDER BY j.id",
    "titled_totals": f"-- inputs: tasks\nSELECT j.id, j.title, sum(t.minutes) AS minutes FROM jobs j LEFT JOIN tasks t ON t.job_id = j.id {OPEN_JOBS} GROUP BY j.id, j.title ORDER BY j.id",
    "job_tasks": f"SELECT j.id, j.title, t.id AS task_id, t.minutes FROM jobs j LEFT JOIN tasks t ON t.job_id = j.id {OPEN_JOBS} ORDER BY j.id, t.id",
    "open_tasks": f"SELECT j.id, j.title, t.id AS task_id, t.minutes FROM tasks t JOIN jobs j ON t.job_id = j.id {OPEN_JOBS} ORDER BY t.id",
    "nested_tasks": f"-- inputs: tasks\nSELECT j.id, j.title, (SELECT json_agg(json_build_object('id', t.id, 'minutes', t.minutes) ORDER BY t.id) FROM tasks t WHERE t.job_id = j.id) AS tasks FROM jobs j {OPEN_JOBS} ORDER BY j.id",
}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
MUTATIONS = {
    "tick_tasks": "UPDATE tasks SET minutes = 0 WHERE job_id = :job_id AND owner_id = :auth_owner_id",
    "tick_long_tasks": "UPDATE tasks SET minutes = 0 WHERE minutes > :job_id AND owner_id = :auth_owner_id",
    "tick_task": f"UPDATE tasks SET minutes = 0 {OWN_ROW}",
    "rename_job": f"UPDATE jobs SET title = :title {OWN_ROW}",
    "close_job": f"UPDATE jobs SET status = 'closed' {OWN_ROW}",
    "delete_job": f"DELETE FROM jobs {OWN_ROW}",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device()
    for query in QUERIES:
        device.subscribe(query)
    device.wait_for_commits()
    device.set_online(False)
    for job_id, update, mutation in ((1, "tick_tasks", "close_job"), (2, "tick_long_tasks", "delete_job")):
        if has_trigger:
            device.run_mutation(update, job_id=job_id)
        else:
            device.run_mutation("tick_task", id=2 * job_id)
        device.run_mutation("rename_job", id=job_id, title="new")
        device.wait_until_idle()
        require_promise(device.get_ids("titled_totals").count(job_id) == 1, f"the renamed job is shown twice: {device.get_rows('titled_totals')}")
        device.run_mutation(mutation, id=job_id)
        device.wait_until_idle()
        names = [query for query in QUERIES if job_id in device.get_ids(query)]
        require_promise(not names, f"after {mutation}, the job is still in {names}")


run_reproducer(check)
