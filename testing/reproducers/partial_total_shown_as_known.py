#!/usr/bin/env python3
"""A total is not shown as known if the device has only the row that it has added to it.

The office assigns a job while the totals are closed. Offline, the device adds a task to it and opens the totals.

Control: the totals stay open.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, minutes int NOT NULL);
INSERT INTO jobs VALUES (1, 1), (2, 2);
INSERT INTO tasks VALUES (1, 1, 10), (2, 2, 72)"""
QUERIES = {
    "my_tasks": "SELECT t.id, t.job_id FROM tasks t JOIN jobs j ON j.id = t.job_id WHERE j.owner_id = :auth_owner_id ORDER BY t.id",
    "totals": """-- inputs: tasks
        SELECT j.id, sum(t.minutes) AS minutes FROM jobs j LEFT JOIN tasks t ON t.job_id = j.id
        WHERE j.owner_id = :auth_owner_id GROUP BY j.id ORDER BY j.id""",
}
MUTATIONS = {"add_task": "-- access: public\nINSERT INTO tasks VALUES (:id, :job_id, 2)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    if has_trigger:
        device.unsubscribe("totals")
    cluster.run_sql("UPDATE jobs SET owner_id = 1")
    wait_until(lambda: device.get_ids("my_tasks") == [1, 2], "the job is assigned")
    device.set_online(False)
    device.run_mutation("add_task", id=3, job_id=2)
    device.subscribe("totals")
    device.get_status()
    result = device.last_results["totals"]
    marked = [row["index"] for row in result["pending_rows"] if "minutes" in row["unknown_columns"] + row["predicted_columns"]]
    for index, row in enumerate(result["rows"]):
        require_promise(index in marked or row["minutes"] == {1: 10, 2: 74}[row["id"]], f"{row} is shown as known")


run_reproducer(check)
