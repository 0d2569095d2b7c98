"""After an interrupted `pg_restore --jobs`, a running node pushes nothing into the half-loaded database.

The operator loads the dump again and only then declares the restore. A check that takes 6 s stands for the load of a large table.
Control: the interrupted `pg_restore` has no --jobs.
"""

import signal
import subprocess
import time

from harness import require_promise, run_command, run_reproducer, start_process, stop_process
from operator_support import list_rejection_codes, run_muster, wait_for_verdicts

SCHEMA = """
CREATE FUNCTION delay_load() RETURNS boolean IMMUTABLE LANGUAGE plpgsql
AS $$BEGIN PERFORM pg_sleep(6) WHERE current_setting('application_name') = 'pg_restore'; RETURN true; END$$;
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL CHECK (title <> '' AND delay_load()));
INSERT INTO jobs VALUES (1, 1, 'old');
"""
QUERIES = {"my_jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="edited offline")
    dump_path = cluster.directory / "backup.dump"
    run_command(cluster.database.binary_directory / "pg_dump", "-Fc", "-f", dump_path, cluster.database.url)
    command = [cluster.database.binary_directory / "pg_restore", "--clean", "--if-exists", "-d", cluster.database.url, dump_path]
    process = start_process(cluster.stack, *command, *(["--jobs", 4] if has_trigger else []), stderr=subprocess.DEVNULL)
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 1)
    time.sleep(4)
    stop_process(process, signal.SIGINT)
    assert cluster.run_sql("SELECT count(*) FROM jobs") == "0"
    device.set_online(True)
    time.sleep(15)
    run_command(*command)
    run_muster(cluster, "restore", "--no-revocations")
    wait_for_verdicts(device)
    title = cluster.run_sql("SELECT title FROM jobs")
    require_promise(title == "edited offline", f"the title is {title!r}, expected 'edited offline'; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
