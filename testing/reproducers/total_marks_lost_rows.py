#!/usr/bin/env python3
"""A total that a pending write only takes rows from is marked as pending, and the other totals are not.

Control: the write changes a row of the total.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, job_id int NOT NULL REFERENCES jobs, minutes int NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'open'), (2, 1, 'open');
INSERT INTO tasks VALUES (1, 1, 1, 5), (2, 1, 1, 10), (3, 1, 2, 45);
"""
INPUTS = "-- inputs: tasks\n"
QUERIES = {
    "grouped": f"{INPUTS}SELECT job_id, sum(minutes) AS minutes FROM tasks WHERE owner_id = :auth_owner_id GROUP BY job_id ORDER BY job_id",
    "joined": f"{INPUTS}SELECT j.id, sum(t.minutes) AS minutes FROM jobs j LEFT JOIN tasks t ON t.job_id = j.id "
              "WHERE j.owner_id = :auth_owner_id GROUP BY j.id ORDER BY j.id",
    "nested": f"{INPUTS}SELECT id, (SELECT sum(minutes) FROM tasks WHERE job_id = jobs.id) AS minutes FROM jobs "
              "WHERE owner_id = :auth_owner_id ORDER BY id",
}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
MUTATIONS = {"delete_task": f"DELETE FROM tasks {OWN_ROW}", "clear_task": f"UPDATE tasks SET minutes = 0 {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("delete_task" if has_trigger else "clear_task", id=1)
    for query in QUERIES:
        wait_until(lambda name=query: [row["minutes"] for row in device.get_rows(name)] == [10, 45], f"{query} shows the write")
        marks = device.last_results[query]["pending_rows"]
        require_promise([mark["index"] for mark in marks] == [0], f"the pending rows of {query} are {marks}")
    device.set_online(True)
    device.wait_until_settled()
    for query in QUERIES:
        require_promise(not device.last_results[query]["pending_rows"], f"{query} is still marked after the verdict")


run_reproducer(check)
