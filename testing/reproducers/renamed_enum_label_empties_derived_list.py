"""A query whose derived, composed or select-list expression names an enum label keeps its rows when that label is renamed.

Control: a label that no query names is renamed.
"""

import time

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TYPE severity AS ENUM ('low', 'high');
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, severity severity NOT NULL, minutes int NOT NULL);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs VALUES (1, 1, 'low', 10), (2, 1, 'high', 20), (3, 1, 'high', 30);
"""
OWN_JOBS = "FROM jobs WHERE owner_id = :auth_owner_id"
QUERIES = {
    "my_jobs": f"SELECT id, severity {OWN_JOBS} ORDER BY id",
    "derived_list": "SELECT id FROM my_jobs WHERE severity = 'high' ORDER BY id",
    "composed_list": f"-- inputs: jobs\nSELECT id FROM (SELECT DISTINCT ON (minutes) id, minutes, severity {OWN_JOBS} ORDER BY minutes, id) AS latest "
                     "WHERE severity = 'high' ORDER BY id",
    "composed_total": f"-- inputs: jobs\nSELECT sum(CASE WHEN severity = 'high' THEN minutes ELSE 0 END) AS minutes {OWN_JOBS}",
    "flagged_list": f"SELECT id, severity = 'high' AS is_urgent {OWN_JOBS} ORDER BY id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {})
    device = cluster.open_device("my_jobs")
    names = [name for name in QUERIES if name != "my_jobs"]
    for name in names:
        device.subscribe(name)
        device.wait_for_status(name, "current")
    expected_rows = {name: device.get_rows(name) for name in names}
    assert device.get_ids("derived_list") == device.get_ids("composed_list") == [2, 3]
    start_index = len(device.events)
    cluster.run_sql(f"ALTER TYPE severity RENAME VALUE '{'high' if has_trigger else 'low'}' TO 'renamed'")
    wait_until(lambda: device.last_results["my_jobs"]["status"] == "error" or not device.find_difference("my_jobs"), "my_jobs follows the rename")
    time.sleep(8)
    problems = []
    for name in names:
        wrong_results = [result for result in device.list_results(name, start_index) if result["rows"] != expected_rows[name]]
        problems += [f"{name} is {result['status']} (is_complete = {result['is_complete']}) with {result['rows']}; expected {expected_rows[name]}"
                     for result in wrong_results[-1:]]
    require_promise(not problems, " | ".join(problems))


run_reproducer(check)
