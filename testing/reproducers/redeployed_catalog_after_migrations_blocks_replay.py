"""After a restore, a confirmed write is replayed once the lost migrations and the lost catalog's files are deployed again.

Control: the migration precedes the first deployment of the mutation.
"""

from harness import OWN_ROW, poll_until, require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup, run_muster, wait_for_database

SCHEMA = """
CREATE TYPE job_status AS ENUM ('open', 'done');
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status job_status NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'open');
"""
MIGRATION_SQL = "ALTER TYPE job_status ADD VALUE IF NOT EXISTS 'cancelled'"
QUERIES = {"my_jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_status": f"UPDATE jobs SET status = :status {OWN_ROW}"}


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, QUERIES, {})
    backup_directory = create_base_backup(cluster)
    if not has_trigger:
        cluster.run_sql(MIGRATION_SQL)
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.run_sql(MIGRATION_SQL)
    cluster.wait_for_nodes()
    device = cluster.open_device("my_jobs")
    device.run_mutation("set_status", id=1, status="done")
    wait_for_database(cluster, device)
    device.set_online(False)

    node.stop()
    cluster.nodes.clear()
    restore_base_backup(cluster, backup_directory, is_declared=False)
    cluster.run_sql(MIGRATION_SQL)
    cluster.deploy_application(QUERIES, MUTATIONS)
    run_muster(cluster, "restore", "--no-revocations")
    cluster.nodes.append(node)
    node.start()
    device.set_online(True)
    is_replayed = poll_until(lambda: cluster.run_sql("SELECT status FROM jobs") == "done", 30)
    require_promise(is_replayed, f"after 30 s the write is not replayed: {device.get_status()['blocked_write']} {device.get_rejections()}")


run_reproducer(check, known_failure="the write is not replayed")
