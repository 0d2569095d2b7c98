"""A deployment that removes a definition needs a decision on it, also if another deployment has added that while it was running.

Trigger: two applications with different queries are checked, and then wait for the lock of schema changes. Control: one follows the other.
"""

import subprocess

from harness import Cluster, require_promise, run_reproducer, start_process

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL); CREATE TABLE notes (LIKE jobs INCLUDING ALL)"


def start_deployment(cluster, table):
    queries = {table: f"SELECT id FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id"}
    directory = Cluster(cluster.stack, cluster.directory / table).write_application(queries, {})
    return start_process(cluster.stack, "muster", "deploy", directory, "--database-url", cluster.database.url,
                         stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({}, {})
    processes = (start_deployment(cluster, table) for table in ("jobs", "notes"))
    if has_trigger:
        session = cluster.database.open_session()
        session.run_sql("BEGIN; SELECT pg_advisory_xact_lock(x'6d7573746572'::bigint)")
        processes = list(processes)
        cluster.wait_for_value("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted", 2)
        session.run_sql("COMMIT")
    outputs = [(process.communicate(timeout=120)[1], process.returncode) for process in processes]
    errors = [output for output, exit_code in outputs if exit_code]
    require_promise(errors, "both deployments succeed, so a removed query is still served without a decision")
    assert len(errors) == 1 and ("run it again" if has_trigger else "--keep-old") in errors[0], errors


run_reproducer(check)
