"""A reassigned row leaves its list although an enum label is renamed while the row's writer is open.

ALTER TYPE ... RENAME VALUE locks no table. A transaction that wrote before the rename and commits after it is decoded
with the old label. The background audit is off, because it can reach one of only two views within the timeout.

Control: the writer commits before the rename.
"""


from database_support import require_settled
from harness import run_reproducer, wait_until

SCHEMA = """
CREATE TYPE job_status AS ENUM ('open', 'started', 'closed');
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status job_status NOT NULL, title text NOT NULL);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs SELECT n, 1, 'open', 'job' FROM generate_series(1, 3) n;
"""
QUERIES = {"all_jobs": "SELECT id, status, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
           "jobs_by_status": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id AND status = :status ORDER BY id"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device("all_jobs")
    writer = cluster.database.open_session()
    writer.run_sql("BEGIN; UPDATE jobs SET owner_id = 2 WHERE id = 1; INSERT INTO jobs VALUES (4, 1, 'open', 'job')")
    if not has_trigger:
        writer.run_sql("COMMIT; BEGIN")
    cluster.run_sql("ALTER TYPE job_status RENAME VALUE 'open' TO 'assigned'")
    request = {"query": "jobs_by_status", "args": {"status": "assigned"}}
    wait_until(lambda: device.try_request("subscribe", **request).get("ok"), "the device has the new label")
    device.send_request("unsubscribe", **request)
    device.subscribe("jobs_by_status", status="assigned")
    device.wait_until_settled()
    writer.run_sql("COMMIT")
    require_settled(device, is_error_allowed=True)


run_reproducer(check)
