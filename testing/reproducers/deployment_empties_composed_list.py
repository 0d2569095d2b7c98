"""After a column is widened and the same SQL is deployed again, a reconnecting device keeps a composed list's
rows, also offline if the link fails before the new ones arrive.

The application is not updated and bundles no catalog. A table lock delays the node's fetch.

Control: the deployment changes only the query's condition.
"""

import time

from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, priority int NOT NULL);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs SELECT n, 1, n % 3 FROM generate_series(1, 6) n;
"""
QUERY = "SELECT id, priority, rank() OVER (ORDER BY priority DESC) AS standing FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"job_ranks": QUERY}, {})
    device = cluster.open_device("job_ranks")
    device.set_online(False)
    start_index = len(device.events)
    if has_trigger:
        cluster.run_sql("ALTER TABLE jobs ALTER priority TYPE bigint")
        cluster.deploy_application()
    else:
        directory = cluster.write_application({"job_ranks": QUERY.replace(" ORDER BY id", " AND priority >= 0 ORDER BY id")}, {})
        run_command("muster", "deploy", directory, "--keep-old", "--database-url", cluster.database.url)
    cluster.wait_for_nodes()
    session = cluster.database.open_session()
    session.run_sql("BEGIN; LOCK jobs")
    device.set_online(True)
    time.sleep(3)
    device.set_online(False)
    session.run_sql("COMMIT")
    device.restart("--offline")
    history = [(result["status"], len(result["rows"])) for result in device.list_results("job_ranks", start_index)]
    require_promise(all(row_count == 6 for _, row_count in history), f"expected 6 rows throughout, got (status, row count) {history}; the last is offline after a restart")


run_reproducer(check)
