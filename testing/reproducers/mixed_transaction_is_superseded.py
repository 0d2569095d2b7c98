"""A restore brings back an uncontested transaction of an insert with `-- after restore: apply` and an update without it.

Control: the insert has no annotation.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup, wait_for_database

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL, version int NOT NULL DEFAULT 1);
CREATE TABLE notes (id text PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'open');
"""
QUERIES = {"my_jobs": "SELECT id, status, version FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
           "my_notes": "SELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
CLOSE_JOB = "UPDATE jobs SET status = 'closed', version = version + 1 WHERE id = :id AND owner_id = :auth_owner_id AND version = :version"
ADD_NOTE = "INSERT INTO notes (id, owner_id, body) VALUES (:id, :auth_owner_id, :body)"
STATE_SQL = "SELECT status, (SELECT count(*) FROM notes) FROM jobs"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"close_job": CLOSE_JOB, "add_note": ("-- after restore: apply\n" if has_trigger else "") + ADD_NOTE})
    device = cluster.open_device(*QUERIES)
    backup_directory = create_base_backup(cluster)
    device.send_request("run_transaction", calls=[
        {"mutation": "close_job", "args": {"id": 1, "version": 1}},
        {"mutation": "add_note", "args": {"id": "01HZX3K5V7Q8R9S0T1V2W3X4Y5", "body": "replaced the pump"}}])
    device.wait_until_settled()
    assert cluster.run_sql(STATE_SQL) == "closed|1"
    restore_base_backup(cluster, backup_directory)
    wait_for_database(cluster, device)
    reports = [(report["code"], report["reason"]) for report in device.get_rejections()]
    state = cluster.run_sql(STATE_SQL)
    require_promise(state == "closed|1" and not reports, f"the uncontested transaction is lost: the state is {state}, the reports are {reports}")


run_reproducer(check)
