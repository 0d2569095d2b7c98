"""P4, ST3, QU1: a re-executed query that reads a whole row follows a column that was added after its deployment.

Control: the column exists before the deployment.
"""

import time

from harness import run_reproducer
from results_finds_support import OWN, require_rows_or_error

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, label text NOT NULL);
INSERT INTO jobs VALUES (1, 1);
INSERT INTO tasks VALUES (1, 1, 'drain');
"""
MIGRATION = "ALTER TABLE tasks ADD COLUMN is_done boolean NOT NULL DEFAULT false;"
QUERIES = {"jobs_with_tasks": f"""
    SELECT j.id, (SELECT json_agg(t ORDER BY t.id) FROM tasks t WHERE t.job_id = j.id) AS tasks FROM jobs j WHERE {OWN} ORDER BY j.id"""}


def check_added_column(cluster, has_trigger):
    cluster.start(SCHEMA + ("" if has_trigger else MIGRATION), QUERIES, {})
    device = cluster.open_device(*QUERIES)
    if has_trigger:
        cluster.run_sql(MIGRATION)
        cluster.wait_for_nodes()
        require_rows_or_error(device, "jobs_with_tasks", bool, "the job")
        device.wait_for_commits()
        time.sleep(3)  # The migration causes runs of its own, which must not include the update.
    cluster.run_sql("UPDATE tasks SET is_done = true")
    require_rows_or_error(device, "jobs_with_tasks", lambda rows: rows[0]["tasks"][0].get("is_done", True), "is_done = true, as in PostgreSQL")


run_reproducer(check_added_column)
