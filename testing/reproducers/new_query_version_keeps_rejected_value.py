"""P1: a row that stays for a pending write shows no value of a rejected one, also if the same checkpoint brings a new version of its query.

The list with a LIMIT makes the device test for holds, which records the rejection before the query's rows pass to their new version.
Control: the query does not change.
"""

from harness import OWN_ROW, require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, started_day int, note text);
INSERT INTO jobs (id, owner_id) VALUES (1, 1), (2, 1), (3, 1), (4, 1);
"""
JOBS_SQL = "SELECT id, started_day, note FROM jobs WHERE owner_id = :auth_owner_id{} ORDER BY id"
QUERIES = {"jobs": JOBS_SQL.format(""), "first_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 2"}
MUTATIONS = {"start_job": f"UPDATE jobs SET started_day = :day {OWN_ROW}", "set_note": f"UPDATE jobs SET note = :note {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("jobs", "first_jobs")
    # The locks delay the writes before and after `start_job`.
    sessions = {job_id: cluster.database.open_session() for job_id in (2, 3)}
    for job_id, session in sessions.items():
        session.run_sql(f"BEGIN; SELECT FROM jobs WHERE id = {job_id} FOR UPDATE")
    device.run_mutation("set_note", id=2, note="first")
    device.run_mutation("start_job", id=1, day=7)
    device.run_mutation("set_note", id=3, note="third")
    # The list gets a later position than the image that `start_job` has stored.
    cluster.run_sql("UPDATE jobs SET note = 'marker' WHERE id = 4")
    wait_until(lambda: device.get_rows("jobs")[3]["note"] == "marker", "the list has advanced")
    device.set_online(False)
    device.run_mutation("set_note", id=1, note="pending")

    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id = 1")
    if has_trigger:
        directory = cluster.write_application(QUERIES | {"jobs": JOBS_SQL.format(" AND id > 0")}, MUTATIONS)
        run_command("muster", "deploy", directory, "--keep-old", "--database-url", cluster.database.url)
        cluster.wait_for_nodes()
    sessions[2].run_sql("COMMIT")
    device.set_online(True)
    wait_until(lambda: device.last_results["jobs"].get("watermark") == 2, lambda: f"the list reflects the rejection: {device.last_results}")
    rows = [row for result in device.list_results("jobs") if result.get("watermark") == 2 for row in result["rows"] if row["id"] == 1]
    require_promise(rows and all(row["started_day"] is None for row in rows), f"expected job 1 without started_day, got {rows}")


run_reproducer(check)
