"""`muster uninstall` gives each partition the replica identity that it had before the deployment.

Control: the partitions have the identity of their table.
"""

from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL) PARTITION BY RANGE (id);
CREATE TABLE old_jobs PARTITION OF jobs FOR VALUES FROM (0) TO (10);
CREATE TABLE new_jobs PARTITION OF jobs DEFAULT;
"""
CHANGE_SQL = "ALTER TABLE old_jobs REPLICA IDENTITY FULL; ALTER TABLE new_jobs REPLICA IDENTITY USING INDEX new_jobs_pkey"
IDENTITY_SQL = "SELECT relname, relreplident FROM pg_class WHERE relname LIKE '%jobs' ORDER BY 1"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + (CHANGE_SQL if has_trigger else ""))
    expected = cluster.run_sql(IDENTITY_SQL).split()
    cluster.deploy_application({"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id"}, {})
    run_command("muster", "uninstall", "--discard-write-streams", "--database-url", cluster.database.url)
    identities = cluster.run_sql(IDENTITY_SQL).split()
    require_promise(identities == expected, f"the replica identities are {identities}; expected {expected}")


run_reproducer(check)
