"""OPS-4, P4: after `pg_upgrade` and `muster deploy`, an installed application's re-executed query of a view works. It needs PostgreSQL 15 as
the default and a later one in MUSTER_NEWEST_POSTGRES_BIN.

Control: PostgreSQL is only restarted.
"""

import os
import signal

from database_support import require_settled
from harness import Postgres, create_data_directory, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text, is_open boolean NOT NULL);
CREATE VIEW open_jobs AS SELECT id, owner_id, title FROM jobs WHERE is_open;
INSERT INTO jobs VALUES (1, 1, 'pump', true), (2, 1, 'valve', false);
"""
OLD_QUERIES = {"my_jobs": "SELECT id FROM open_jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
NEW_QUERIES = {"my_jobs": "SELECT id, title FROM open_jobs WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, OLD_QUERIES, {})
    device = cluster.open_device("my_jobs", options=["--catalog", cluster.export_catalog()])
    application = cluster.write_application(NEW_QUERIES, {})
    run_muster(cluster, "deploy", application, "--keep-old")
    node.stop(signal.SIGTERM)
    old_server = cluster.database
    old_server.stop()
    if has_trigger:
        server = cluster.database = Postgres(cluster.stack, cluster.directory / "upgraded", os.environ["MUSTER_NEWEST_POSTGRES_BIN"], old_server.port)
        server.initialize("--no-data-checksums")
        server.start()
        server.stop()
        working_directory = cluster.directory / "upgrade"
        create_data_directory(working_directory)
        server.run_tool("pg_upgrade", "-b", old_server.binary_directory, "-d", old_server.directory, "-D", server.directory, "-U", "postgres",
                        "-p", server.port, "-P", server.port, "--no-sync", cwd=working_directory)
    cluster.database.start()
    run_muster(cluster, "deploy", application)
    node.start()
    cluster.run_sql("INSERT INTO jobs VALUES (3, 1, 'fan', true)")
    require_settled(device)


run_reproducer(check)
