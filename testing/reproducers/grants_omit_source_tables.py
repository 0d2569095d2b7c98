"""The role from `muster grants` can run `INSERT ... SELECT`, `DELETE ... USING` and the replay of a partitioned `UPDATE`.

None of the mutations has a trigger or a sequence.
Control: the role also gets SELECT on the source tables, and SELECT and UPDATE on the partition.
"""

import time

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup, run_muster, wait_for_verdicts

SCHEMA = """
CREATE ROLE muster_node LOGIN;
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, is_read boolean NOT NULL DEFAULT false) PARTITION BY RANGE (id);
CREATE TABLE jobs_1 PARTITION OF jobs DEFAULT;
CREATE TABLE templates (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO jobs VALUES (1, 1), (2, 1);
INSERT INTO templates VALUES (2, 1);
"""
QUERIES = {"my_jobs": "SELECT id, is_read FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "mark_read": "UPDATE jobs SET is_read = true WHERE owner_id = :auth_owner_id",
    "copy_templates": "INSERT INTO jobs (id, owner_id) SELECT id + 100, owner_id FROM templates WHERE owner_id = :auth_owner_id",
    "delete_copies": "DELETE FROM jobs USING templates t WHERE t.id = jobs.id AND t.owner_id = :auth_owner_id AND jobs.owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.run_sql(run_muster(cluster, "grants", "--role", "muster_node"))
    if not has_trigger:
        cluster.run_sql("GRANT SELECT ON templates TO muster_node; GRANT SELECT, UPDATE ON jobs_1 TO muster_node")
    cluster.start_node(cluster.database.url.replace("postgres@", "muster_node@"))
    devices = {name: cluster.open_device("my_jobs") for name in MUTATIONS}
    backup_directory = create_base_backup(cluster)
    devices["mark_read"].run_mutation("mark_read")
    wait_for_verdicts(devices["mark_read"])
    restore_base_backup(cluster, backup_directory)
    for name in ("copy_templates", "delete_copies"):
        devices[name].run_mutation(name)
    time.sleep(15)
    blocked_writes = {name: write["reason"] for name, device in devices.items() if (write := device.get_status()["blocked_write"])}
    require_promise(not blocked_writes, f"writes wait: {blocked_writes}")


run_reproducer(check)
