"""P4, ST10: a re-executed query works after the restore of a dump, although PostgreSQL prints its view's `IN (...)` on a varchar differently.

Control: the column is a text, whose condition is printed the same.
"""

import shutil
import signal

from database_support import require_settled
from harness import run_command, run_reproducer, templates
from operator_support import run_muster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status {} NOT NULL);
CREATE VIEW active_jobs AS SELECT id, owner_id FROM jobs WHERE status IN ('open', 'started');
INSERT INTO jobs VALUES (1, 1, 'open'), (2, 1, 'closed');
"""
QUERIES = {"my_jobs": "SELECT id FROM active_jobs WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA.format("varchar(20)" if has_trigger else "text"), QUERIES, {})
    device = cluster.open_device("my_jobs")
    dump_path = cluster.directory / "dump"
    run_command(cluster.database.binary_directory / "pg_dump", cluster.database.url, "-Fc", "-f", dump_path)
    node.stop(signal.SIGTERM)
    cluster.database.stop("immediate")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", templates["postgres"], cluster.database.directory)
    cluster.database.start()
    run_command(cluster.database.binary_directory / "pg_restore", "-d", cluster.database.url, dump_path)
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    cluster.run_sql("INSERT INTO jobs VALUES (3, 1, 'started')")
    require_settled(device)


run_reproducer(check)
