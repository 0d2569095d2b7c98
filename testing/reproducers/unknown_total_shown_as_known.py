"""A row that a pending write brings into a composed query has unknown or predicted totals, because the device does not
have its children.

Control: the device is online, so the server confirms the write.
"""


from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, minutes int NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'open'), (2, 1, 'closed');
INSERT INTO tasks VALUES (1, 1, 5), (2, 2, 30), (3, 2, 45);
"""
QUERIES = {
    "all_jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
    "open_totals": "-- inputs: tasks\nSELECT j.id, sum(t.minutes) AS minutes, count(t.id) AS task_count FROM jobs j "
                   "LEFT JOIN tasks t ON t.job_id = j.id WHERE j.owner_id = :auth_owner_id AND j.status = 'open' GROUP BY j.id ORDER BY j.id",
}
MUTATIONS = {"reopen_job": "UPDATE jobs SET status = 'open' WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_jobs", "open_totals")
    device.set_online(not has_trigger)
    device.run_mutation("reopen_job", id=2)
    if not has_trigger:
        device.wait_until_settled()
    device.wait_until_idle()
    result = device.last_results["open_totals"]
    uncertain_columns = {mark["index"]: mark["unknown_columns"] + mark["predicted_columns"] for mark in result["pending_rows"]}
    for index, row in enumerate(result["rows"]):
        for column, expected in (("minutes", 75), ("task_count", 2)):
            require_promise(row["id"] != 2 or row[column] == expected or column in uncertain_columns.get(index, ()),
                            f"the result shows {row}; expected {column} = {expected}, unknown or predicted; "
                            f"pending_rows is {result['pending_rows']} and is_complete is {result['is_complete']}")


run_reproducer(check)
