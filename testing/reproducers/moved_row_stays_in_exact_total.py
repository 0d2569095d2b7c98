"""QU6, TY7: a total is not exact with its old value after an offline write has taken a row out.

The device moves a task of 5 hours to a closed job, whose status it has from a large set.
Control: the owner has 100 jobs in place of 10,100, so that query is a list.
"""

from harness import require_promise, run_reproducer
from results_finds_support import OWN, list_exact_values

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, hours int NOT NULL);
INSERT INTO jobs SELECT n, 1, CASE n WHEN 1 THEN 'open' ELSE 'closed' END FROM generate_series(1, {job_count}) AS n;
INSERT INTO tasks VALUES (1, 1, 3), (2, 1, 5);
"""
QUERIES = {
    "my_jobs": f"SELECT id, status FROM jobs WHERE {OWN} ORDER BY id",
    "open_hours": f"-- inputs: all\nSELECT sum(t.hours) AS hours FROM tasks t JOIN jobs j ON j.id = t.job_id WHERE {OWN} AND j.status <> 'closed'"}
MUTATIONS = {"move_task": f"-- unrestricted: tasks.job_id\nUPDATE tasks SET job_id = :job_id WHERE id = :id AND job_id IN (SELECT id FROM jobs WHERE {OWN})"}


def check_total(cluster, has_trigger):
    cluster.start(SCHEMA.format(job_count=10_100 if has_trigger else 100), QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    cluster.run_sql("UPDATE jobs SET status = 'open' WHERE id = 3")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("move_task", id=2, job_id=2)
    device.wait_until_idle()
    exact_values = list_exact_values(device.last_results["open_hours"], 0)
    device.set_online(True)
    device.wait_until_settled()
    assert device.get_rows("open_hours") == [{"hours": 3}]
    require_promise(exact_values.get("hours", 3) == 3, f"offline, open_hours had the exact value {exact_values}; the confirmed one is 3")


run_reproducer(check_total)
