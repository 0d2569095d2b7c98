"""P2, B1: a job that a pending write closes or deletes leaves a list that counts its tasks, whose keys are hashed.

Control: the query has `-- keys: tasks`.
"""

from harness import require_promise, run_reproducer

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text, status text NOT NULL DEFAULT 'open');
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs ON DELETE CASCADE, is_done boolean NOT NULL DEFAULT false);
INSERT INTO jobs SELECT n, 1, 'old' FROM generate_series(1, 3) n; INSERT INTO tasks SELECT n, (n + 1) / 2 FROM generate_series(1, 6) n"""
OPEN_JOBS = "WHERE j.owner_id = :auth_owner_id AND j.status = 'open'"
QUERIES = {
    "open_jobs": f"SELECT j.id, j.title FROM jobs j {OPEN_JOBS} ORDER BY j.id",
    "task_counts": f"SELECT j.id, j.title, count(*) AS task_count FROM jobs j JOIN tasks t ON t.job_id = j.id {OPEN_JOBS} AND NOT t.is_done GROUP BY j.id ORDER BY j.id",
}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
MUTATIONS = {"close_job": f"UPDATE jobs SET status = 'closed' {OWN_ROW}", "delete_job": f"DELETE FROM jobs {OWN_ROW}",
             "rename_job": f"UPDATE jobs SET title = 'new' {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES | ({} if has_trigger else {"task_counts": "-- keys: tasks\n" + QUERIES["task_counts"]}), MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("close_job", id=1)
    device.run_mutation("rename_job", id=2)
    device.run_mutation("delete_job", id=3)
    device.wait_until_idle()
    result = device.last_results["task_counts"]
    require_promise([(row["id"], row["title"]) for row in result["rows"]] == [(2, "new")], f"job 1 was closed, job 2 renamed and job 3 deleted, but the result is {result['rows']}")


run_reproducer(check)
