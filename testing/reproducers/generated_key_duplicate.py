"""A row that was inserted offline with a server-generated key, and changed by a later write, is shown and summed once,
also while only the insert is confirmed. A row lock makes a write between the two wait for some seconds.

Control: no write waits, so one checkpoint confirms both.
"""


from database_support import wait_for_verdict_or_wait
from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, format_result

HOURS_SCHEMA = """
CREATE TABLE timesheets (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner_id int NOT NULL,
                         day date NOT NULL, hours int NOT NULL, UNIQUE (owner_id, day));
"""
QUERIES = {
    "my_timesheet": "SELECT id, day, hours FROM timesheets WHERE owner_id = :auth_owner_id ORDER BY day, id",
    "my_total": "-- inputs: timesheets\nSELECT sum(hours) AS hours FROM timesheets WHERE owner_id = :auth_owner_id",
}
SET_HOURS = """INSERT INTO timesheets (owner_id, day, hours) VALUES (:auth_owner_id, :day, :hours)
ON CONFLICT (owner_id, day) DO UPDATE SET hours = excluded.hours"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA + HOURS_SCHEMA, QUERIES, {**MUTATIONS, "set_hours": SET_HOURS})
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("set_hours", day="2030-01-07", hours=7)
    device.run_mutation("rename_job", id=1, title="edited")
    device.run_mutation("set_hours", day="2030-01-07", hours=8)
    assert [row["hours"] for row in device.get_rows("my_timesheet")] == [8]
    start_index = len(device.events)
    session = cluster.database.open_session()
    session.run_sql(f"BEGIN; SELECT FROM jobs WHERE id = {1 if has_trigger else 2} FOR UPDATE")
    device.set_online(True)
    wait_until(lambda: cluster.run_sql("SELECT count(*) FROM timesheets") == "1", "the insert is applied")
    wait_for_verdict_or_wait(device)
    device.wait_for_commits()
    session.run_sql("COMMIT")
    device.wait_until_settled()
    totals = [result["rows"][0]["hours"] for result in device.list_results("my_total", start_index)]
    for result in device.list_results("my_timesheet", start_index):
        require_promise([row["hours"] for row in result["rows"]] == [8],
                        f"expected one row with 8 hours, got {format_result(result)}; the totals were {totals}")


run_reproducer(check)
