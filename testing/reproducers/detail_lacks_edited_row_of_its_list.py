"""DR3, LS7, B1: if a list shows a reassigned job with its pending edit, the job's detail screen has it too.

The detail is a derived query of that list by the primary key, and is closed while the office reassigns the job.
Control: the detail screen stays open.
"""

from harness import require_promise, run_reproducer, wait_until
from results_finds_support import OWN

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL);
CREATE TABLE timers (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'pump'), (2, 1, 'valve');
"""
QUERIES = {"my_jobs": f"SELECT id, title FROM jobs WHERE {OWN} ORDER BY id", "job_details": "SELECT * FROM my_jobs WHERE id = :id"}
MUTATIONS = {"start_timer": "INSERT INTO timers (id, owner_id) VALUES (:id, :auth_owner_id)",
             "rename_job": f"UPDATE jobs SET title = :title WHERE id = :id AND {OWN}"}


def check_detail(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs")
    device.subscribe("job_details", id=1)
    cluster.database.open_session().run_sql("BEGIN; LOCK timers IN SHARE MODE")  # As CREATE INDEX does.
    device.run_mutation("start_timer", id=1)
    device.run_mutation("rename_job", id=1, title="edited")
    edited_row = {"id": 1, "title": "edited"}
    assert device.get_rows("job_details") == [edited_row]
    if has_trigger:
        device.unsubscribe("job_details")
    cluster.run_sql("UPDATE jobs SET owner_id = 2")
    wait_until(lambda: device.get_rows("my_jobs") == [edited_row], "job 2 leaves the list, and job 1 stays")
    if has_trigger:
        device.subscribe("job_details", id=1)
    device.wait_until_idle()
    assert device.get_status()["pending_write_count"] == 2
    result = device.last_results["job_details"]
    require_promise(result["rows"] == [edited_row], f"my_jobs has {device.get_rows('my_jobs')}, and job_details is {result['status']} with "
                                                    f"{result['rows']} and is_complete = {result['is_complete']}")


run_reproducer(check_detail)
