"""`pg_upgrade` from PostgreSQL 17 or later refuses a cleanly stopped server, if a node was running at the shutdown.

The node's persistent slot "has not consumed the WAL yet". The operator must start the old server again and drop the slot.
Both clusters use the programs in MUSTER_NEWEST_POSTGRES_BIN.

Control: the node gets SIGTERM before the shutdown, and drops its slot.
"""

import os
import signal

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, BrokenPromise, Postgres, create_data_directory, run_reproducer


def check(cluster, has_trigger):
    binary_directory = os.environ["MUSTER_NEWEST_POSTGRES_BIN"]
    old_server, new_server = (Postgres(cluster.stack, cluster.directory / name, binary_directory) for name in ("old", "new"))
    for server in (old_server, new_server):
        server.initialize()
        server.start()
    new_server.stop()
    cluster.database = old_server
    cluster.run_sql(TICKET_SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    node = cluster.start_node()
    cluster.open_device("next_tickets")
    if not has_trigger:
        node.stop(signal.SIGTERM)
    old_server.stop()
    working_directory = cluster.directory / "upgrade"
    create_data_directory(working_directory)
    try:
        new_server.run_tool("pg_upgrade", "-b", binary_directory, "-d", old_server.directory, "-D", new_server.directory, "-U", "postgres",
                            "-p", new_server.port, "-P", new_server.port, "--no-sync", cwd=working_directory)
    except AssertionError:
        for path in new_server.directory.glob("pg_upgrade_output.d/*/invalid_logical_slots.txt"):
            raise BrokenPromise(f"pg_upgrade failed: {path.read_text().strip()}") from None
        raise


run_reproducer(check, known_failure="pg_upgrade failed")
