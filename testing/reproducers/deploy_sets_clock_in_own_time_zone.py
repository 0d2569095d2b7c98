"""A deployment from a session with another time zone leaves the queries' `current_date` alone.

Control: the deploying role has the database's time zone.
"""

import time

from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE ROLE administrator LOGIN SUPERUSER;
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, due_on date NOT NULL);
INSERT INTO jobs VALUES (1, 1, current_date);
"""
QUERIES = {"todays_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id AND due_on = current_date"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {}, timezone="UTC")
    if has_trigger:
        time_zone = "Etc/GMT+12" if time.gmtime().tm_hour < 11 else "Etc/GMT-14"
        cluster.run_sql(f"ALTER ROLE administrator SET timezone = '{time_zone}'")
    device = cluster.open_device("todays_jobs")
    start_index = len(device.events)
    for _ in range(3):
        run_command("muster", "deploy", cluster.directory / "app",
                    "--database-url", cluster.database.url.replace("postgres@", "administrator@"))
        cluster.wait_for_nodes()
        device.wait_for_commits()
    results = [(result["status"], result["row_count"]) for result in device.list_results("todays_jobs", start_index)]
    require_promise(all(row_count == 1 for _, row_count in results), f"the statuses and row counts were {results}; expected 1 row throughout")


run_reproducer(check)
