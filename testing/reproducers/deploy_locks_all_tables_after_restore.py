"""The first `muster deploy` that is 30 days after a restore holds no table's exclusive lock while it waits for another.

The script moves the declaration's time back. Control: the declaration is 29 days old.
"""

import subprocess
import time

from harness import require_promise, run_reproducer, start_process
from operator_support import run_muster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL);
"""
QUERIES = {"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {f"add_{table}": f"INSERT INTO {table} (id, owner_id) VALUES (:id, :auth_owner_id)" for table in ("jobs", "notes")}
LOCKS_SQL = """SELECT count(*) FROM pg_locks AS held JOIN pg_locks AS requested USING (pid)
    WHERE held.relation = 'jobs'::regclass AND held.granted AND held.mode = 'AccessExclusiveLock'
      AND requested.relation = 'notes'::regclass AND NOT requested.granted"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    run_muster(cluster, "restore", "--no-revocations")
    cluster.run_sql(f"UPDATE muster.restores SET declared_at = declared_at - interval '{31 if has_trigger else 29} days'")
    cluster.database.open_session().run_sql("BEGIN; SELECT count(*) FROM notes")
    observer = cluster.database.open_session()
    deployment = start_process(cluster.stack, "muster", "deploy", cluster.directory / "app", "--database-url", cluster.database.url,
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    sample_count = 0
    while deployment.poll() is None:
        sample_count += int(observer.run_sql(LOCKS_SQL))
        time.sleep(0.05)
    require_promise(not sample_count, f"in {sample_count} samples the deployment held jobs exclusively while it waited for notes; "
                                      f"it exited with {deployment.returncode}")


run_reproducer(check)
