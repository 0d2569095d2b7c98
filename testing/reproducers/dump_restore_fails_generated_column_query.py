"""After a `pg_dump` and `pg_restore`, an installed application's query of a generated column fails for good, although no schema changed.

PostgreSQL prints `varchar_column IN (...)` differently after it has parsed its own dump, and nodes compare the printed text.
The list keeps a closed job. `muster deploy`, which the error asks for, does not repair a device with a bundled catalog.
Control: the dump is not restored.
"""

import signal
import time

from harness import require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status varchar(20) NOT NULL,
                   is_open boolean GENERATED ALWAYS AS (status IN ('new', 'assigned')) STORED);
INSERT INTO jobs VALUES (1, 1, 'new'), (2, 1, 'new');
"""
QUERIES = {"open_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id AND is_open ORDER BY id"}


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, QUERIES, {})
    database = cluster.database
    device = cluster.open_device("open_jobs", options=("--catalog", cluster.export_catalog()))
    database.run_tool("pg_dump", "-Fc", "-f", database.directory / "backup.dump", database.url)
    node.stop(signal.SIGTERM)
    if has_trigger:
        database.run_tool("pg_restore", "--clean", "--if-exists", "-d", database.url, database.directory / "backup.dump")
    run_muster(cluster, "deploy", cluster.directory / "app", "--keep-old")
    run_muster(cluster, "restore", "--no-revocations")
    cluster.run_sql("UPDATE jobs SET status = 'closed' WHERE id = 1")
    node.start()
    deadline = time.monotonic() + 35
    while device.find_difference("open_jobs") and time.monotonic() < deadline:
        time.sleep(0.5)
    difference = device.find_difference("open_jobs")
    require_promise(not difference, f"35 s after the restore, the device shows {device.get_ids('open_jobs')}, expected [2]: {difference}")


run_reproducer(check)
