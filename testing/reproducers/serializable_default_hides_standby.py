"""Regression test: with `default_transaction_isolation = serializable`, every statement of a node on a standby fails.

The node therefore disconnects its devices while the primary is down, although no other node could serve them.

Control: the default isolation level is `repeatable read`.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Node, Postgres, create_data_directory, require_promise, run_reproducer

OUTAGE_DURATION_S = 8


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA, default_transaction_isolation="serializable" if has_trigger else "repeatable read")
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    primary, standby = cluster.database, Postgres(cluster.stack, cluster.directory / "db2")
    create_data_directory(standby.directory)
    standby.run_tool("pg_basebackup", "-d", primary.url, "-D", standby.directory, "-c", "fast", "--no-sync")
    (standby.directory / "standby.signal").touch()
    standby.start(primary_conninfo=f"host=127.0.0.1 port={primary.port} user=postgres application_name=db2")
    primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (db2)'; SELECT pg_reload_conf()")
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", 1)
    node = Node(cluster, f"postgres://postgres@127.0.0.1:{primary.port},127.0.0.1:{standby.port}/postgres?sslmode=disable", {})
    config_path = node.directory / "muster.toml"
    config_path.write_text(config_path.read_text().replace("single_server", "synchronous_standby"))
    cluster.nodes.append(node)
    node.start()
    device = cluster.open_device("all_tickets")
    start_index = len(device.events)
    primary.stop("immediate")
    time.sleep(OUTAGE_DURATION_S)
    states = [event["connection"] for event in device.events[start_index:] if event["event"] == "connection"]
    require_promise(not states, f"the device was disconnected while the primary was down: {states}")


run_reproducer(check)
