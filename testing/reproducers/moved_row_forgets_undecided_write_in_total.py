"""QU6, TY7: a total is exact or unknown, also if a row has moved into it after an update without a key that the device cannot decide.

Control: the first update names its row by the key.
"""

from harness import require_promise, run_reproducer

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, owner_id int NOT NULL, minutes int NOT NULL);
INSERT INTO jobs VALUES (1, 1), (2, 1); INSERT INTO tasks VALUES (1, 1, 1, 1), (2, 2, 1, 2)"""
QUERIES = {"totals": "-- inputs: tasks\nSELECT j.id, (SELECT sum(t.minutes) FROM tasks t WHERE t.job_id = j.id) AS total FROM jobs j WHERE j.owner_id = :auth_owner_id ORDER BY j.id"}
MUTATIONS = {
    "extend_tasks": "UPDATE tasks SET minutes = minutes + 100 WHERE job_id = :id AND owner_id = :auth_owner_id",
    "extend_task": "UPDATE tasks SET minutes = minutes + 100 WHERE id = :id AND owner_id = :auth_owner_id",
    "move_task": """UPDATE tasks SET job_id = jobs.id FROM jobs
        WHERE tasks.id = :id AND tasks.owner_id = :auth_owner_id AND jobs.id = :job_id AND jobs.owner_id = :auth_owner_id""",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("totals")
    device.set_online(False)
    device.run_mutation("extend_tasks" if has_trigger else "extend_task", id=1)
    device.run_mutation("move_task", id=1, job_id=2)
    result = device.last_results["totals"]
    flags = next((item for item in result["pending_rows"] if item["index"] == 1), {})
    is_exact = "total" not in flags.get("unknown_columns", []) + flags.get("predicted_columns", [])
    require_promise(not is_exact or result["rows"][1]["total"] == 103, f"job 2 has the exact total {result['rows'][1]['total']}; expected 103 or unknown")


run_reproducer(check)
