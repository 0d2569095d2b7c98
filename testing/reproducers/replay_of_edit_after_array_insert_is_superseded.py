"""A restore brings back the edit of a row whose key the device has given in an array.

Control: the same insert takes scalar arguments.
"""

from harness import require_promise, run_reproducer
from operator_finds_support import list_reports
from operator_support import create_base_backup, restore_base_backup, wait_for_database

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, is_planned boolean NOT NULL DEFAULT false);
CREATE TABLE tasks (id uuid PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, position int NOT NULL, is_done boolean NOT NULL DEFAULT false,
                    UNIQUE (job_id, position));
INSERT INTO jobs VALUES (1, 1);
"""
OWN_JOB = "jobs.id = :job_id AND jobs.owner_id = :auth_owner_id"
PLANNING_SQL = f";\nUPDATE jobs SET is_planned = true WHERE {OWN_JOB}"
QUERIES = {"my_tasks": "SELECT t.id, t.is_done FROM tasks t JOIN jobs j ON j.id = t.job_id WHERE j.owner_id = :auth_owner_id ORDER BY t.id"}
MUTATIONS = {
    "add_tasks": "INSERT INTO tasks (id, job_id, position) SELECT task.id, jobs.id, task.position "
                 f"FROM unnest(:ids::uuid[], :positions::int[]) AS task (id, position), jobs WHERE {OWN_JOB}{PLANNING_SQL}",
    "add_task": f"INSERT INTO tasks (id, job_id, position) SELECT :id, jobs.id, :position FROM jobs WHERE {OWN_JOB}{PLANNING_SQL}",
    "finish_task": "UPDATE tasks SET is_done = true FROM jobs WHERE tasks.id = :id AND jobs.id = tasks.job_id AND jobs.owner_id = :auth_owner_id",
}
TASK_ID = "0b0e3f52-6f0a-4c57-9c0e-0a4b1f1d2c3e"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_tasks")
    backup_directory = create_base_backup(cluster)
    if has_trigger:
        device.run_mutation("add_tasks", job_id=1, ids=[TASK_ID], positions=[1])
    else:
        device.run_mutation("add_task", job_id=1, id=TASK_ID, position=1)
    device.run_mutation("finish_task", id=TASK_ID)
    device.wait_until_settled()
    assert cluster.run_sql("SELECT is_done FROM tasks") == "t"
    restore_base_backup(cluster, backup_directory)
    wait_for_database(cluster, device)
    require_promise(cluster.run_sql("SELECT is_done FROM tasks") == "t", f"the uncontested edit is lost: {list_reports(device)}")


run_reproducer(check)
