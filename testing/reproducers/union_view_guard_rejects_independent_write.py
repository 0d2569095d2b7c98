"""A rejected insert does not reject edits of other jobs whose guard reads a view with UNION or DISTINCT ON.

Control: the insert is accepted.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL CHECK (title <> ''));
CREATE TABLE helpers (id int PRIMARY KEY, job_id int REFERENCES jobs, owner_id int);
CREATE VIEW permitted_jobs AS SELECT id AS job_id, owner_id FROM jobs UNION SELECT job_id, owner_id FROM helpers;
CREATE VIEW distinct_jobs AS SELECT DISTINCT ON (id) id, title FROM jobs;
INSERT INTO jobs SELECT n, 1, 'job' FROM generate_series(1, 5) n;
"""
QUERIES = {"my_jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "create_job": "INSERT INTO jobs (id, owner_id, title) VALUES (:id, :auth_owner_id, :title)",
    "add_helper": "-- access: public\nINSERT INTO helpers VALUES (:id, :job_id, :auth_owner_id)",
    "rename_job": """-- unrestricted: distinct_jobs
        UPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id
        AND EXISTS (SELECT 1 FROM permitted_jobs p WHERE p.job_id = :id AND p.owner_id = :auth_owner_id)
        AND EXISTS (SELECT 1 FROM distinct_jobs d WHERE d.id = :id)""",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    device.run_mutation("create_job", id=100, title="" if has_trigger else "new")
    device.run_mutation("add_helper", id=1, job_id=100)
    for job_id in range(1, 6):
        device.run_mutation("rename_job", id=job_id, title="edited")
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections() if rejection["mutation"] == "rename_job"]
    require_promise(not codes, f"independent edits were rejected: {codes}")


run_reproducer(check)
