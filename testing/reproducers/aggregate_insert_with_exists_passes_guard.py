"""The WHERE of an `INSERT ... SELECT` with an aggregate guards no foreign key, because the insert has a row even if it matches none.

The select list also has an EXISTS.
Control: a constant in place of the EXISTS.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, position int NOT NULL, label text NOT NULL, is_billable boolean NOT NULL);
CREATE TABLE contracts (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO jobs VALUES (1, 1), (2, 2);
"""
QUERIES = {"my_tasks": "SELECT t.id, t.label FROM tasks t JOIN jobs j ON j.id = t.job_id WHERE j.owner_id = :auth_owner_id"}
MUTATION = """INSERT INTO tasks (id, job_id, label, position, is_billable)
SELECT :id, :job_id, :label, coalesce(max(t.position), 0) + 1, {is_billable}
FROM jobs j LEFT JOIN tasks t ON t.job_id = j.id WHERE j.id = :job_id AND j.owner_id = :auth_owner_id"""
HAS_CONTRACT = "EXISTS (SELECT FROM contracts c WHERE c.owner_id = :auth_owner_id)"


def check(cluster, has_trigger):
    cluster.access = "link: jobs.id -> tasks.job_id"
    cluster.start_database(SCHEMA)
    if try_deployment(cluster, QUERIES, {"append_task": MUTATION.format(is_billable=HAS_CONTRACT if has_trigger else "true")}):
        return "(refused)"
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    fetch_result(device, "my_tasks")
    assert apply_mutation(device, "append_task", id=1, job_id=1, label="own task") is None
    apply_mutation(device, "append_task", id=2, job_id=2, label="from owner 1")
    rows = fetch_result(start_device(cluster, "user2", owner_id=2), "my_tasks")["rows"]
    require_promise(not rows, f"the mutation was deployed, and after a write of owner 1, the device of owner 2 shows {rows}")


run_reproducer(check)
