"""P4: a re-executed `NOT EXISTS` that adds an interval to an outer column is served. PostgreSQL needs 30 ms for its SQL.

Control: the subquery compares the columns without an interval.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, due_at timestamptz NOT NULL);
CREATE TABLE visits (id int PRIMARY KEY, job_id int REFERENCES jobs, ended_at timestamptz);
INSERT INTO jobs SELECT n, 1, '2030-01-02Z' FROM generate_series(1, 50000) AS n;
INSERT INTO visits SELECT n, n, '2030-01-01Z' FROM generate_series(1, 49990) AS n;
CREATE VIEW job_list AS TABLE jobs;
ANALYZE;
"""


def check(cluster, has_trigger):
    deadline_sql = "due_at + interval '1 day'" if has_trigger else "due_at"
    sql = f"""SELECT id FROM job_list AS job WHERE owner_id = :auth_owner_id
              AND NOT EXISTS (SELECT FROM visits WHERE job_id = job.id AND ended_at < {deadline_sql}) ORDER BY id"""
    cluster.start(SCHEMA, {"late_jobs": sql}, {})
    device = cluster.open_device()
    device.subscribe("late_jobs")
    wait_until(lambda: device.last_results["late_jobs"]["status"] in ("current", "error"), "the query has an outcome")
    result = device.last_results["late_jobs"]
    require_promise(result["status"] == "current", f"the query fails: {result.get('message')}")


run_reproducer(check)
