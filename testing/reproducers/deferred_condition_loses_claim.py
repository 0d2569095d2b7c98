"""A re-executed query of 0.4.0 deploys again if its claim is in an OR or an EXISTS beside arithmetic on a column.

Control: the conditions have no arithmetic on a column.
"""

import os
import subprocess

from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, creator_id int NOT NULL, due_at timestamptz);
CREATE TABLE visits (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, ended_at timestamptz);
CREATE VIEW job_list AS TABLE jobs;
"""


def check(cluster, has_trigger):
    addition = "+ interval '1 day'" if has_trigger else ""
    queries = {
        "my_jobs": f"SELECT id FROM job_list WHERE owner_id = :auth_owner_id OR (creator_id = :auth_owner_id AND due_at {addition} < now())",
        "early_visits": f"""SELECT id FROM visits
            WHERE EXISTS (SELECT FROM job_list AS job WHERE job.id = job_id AND owner_id = :auth_owner_id AND ended_at {addition} < due_at)""",
    }
    cluster.access = "link: jobs.id -> visits.job_id"
    cluster.start_database(SCHEMA)
    arguments = ["deploy", cluster.write_application(queries, {}), "--database-url", cluster.database.url]
    run_command(os.environ["MUSTER_RELEASE_0_4"], *arguments)
    result = subprocess.run(["muster", *arguments], capture_output=True, text=True, check=False)
    errors = [line.split("error: ")[-1] for line in result.stderr.splitlines() if "error: " in line]
    require_promise(result.returncode == 0, f"the unchanged application is refused: {errors}")


run_reproducer(check)
