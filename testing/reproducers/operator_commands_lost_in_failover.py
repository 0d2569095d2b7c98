"""`muster revoke`, `reject`, `retire` and `deploy` report success only when a synchronous standby has them.

The database has two synchronous standbys and the default `synchronous_commit = local`, which nodes accept and override
for pushes. The primary is cut off from its standbys, the commands run, and a standby is promoted.
A command that blocks or fails keeps the promise, as does a refusal of the setting.
Control: the default is `synchronous_commit = on`.
"""

import json
import subprocess
import time

from harness import (
    TICKET_MUTATIONS,
    TICKET_QUERIES,
    TICKET_SCHEMA,
    Device,
    Node,
    Postgres,
    Proxy,
    create_data_directory,
    require_promise,
    run_reproducer,
    start_process,
    stop_process,
)

COMMAND_TIMEOUT_S = 8
SCHEMA = TICKET_SCHEMA + """
CREATE FUNCTION raise_wait() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE SQLSTATE '55006'; END $$;
CREATE TRIGGER block_note BEFORE UPDATE OF note ON tickets FOR EACH ROW EXECUTE FUNCTION raise_wait();
"""
EFFECT_SQL = {
    "revoke": "SELECT count(*) = 1 FROM muster.revocations",
    "reject": "SELECT count(*) = 1 FROM muster.rejections WHERE code = 'rejected_by_operator'",
    "deploy": "SELECT count(*) = 1 FROM muster.catalogs WHERE content LIKE '%ticket_ids%'",
    "retire": "SELECT count(*) = 0 FROM muster.catalogs AS c WHERE md5(c::text) = '{old_catalog_hash}'",
}


def start_standby(cluster, name, proxy):
    standby = Postgres(cluster.stack, cluster.directory / name)
    create_data_directory(standby.directory)
    standby.run_tool("pg_basebackup", "-d", cluster.database.url, "-D", standby.directory, "-c", "fast", "--no-sync")
    (standby.directory / "standby.signal").touch()
    standby.start(primary_conninfo=f"host=127.0.0.1 port={proxy.port} user=postgres application_name={name} "
                                   "sslmode=disable gssencmode=disable",
                  synchronous_standby_names="ANY 1 (db2, db3)", wal_retrieve_retry_interval="200ms")
    return standby


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA, synchronous_commit="local" if has_trigger else "on", wal_keep_size="128MB")
    primary = cluster.database
    proxy = Proxy(cluster.stack, primary.port)
    standbys = [start_standby(cluster, name, proxy) for name in ("db2", "db3")]
    primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (db2, db3)'; SELECT pg_reload_conf()")
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", 2)
    hosts = ",".join(f"127.0.0.1:{server.port}" for server in (primary, *standbys))
    url = f"postgres://postgres@{hosts}/postgres?sslmode=disable"
    node = Node(cluster, url, {})
    config_path = node.directory / "muster.toml"
    config_path.write_text(config_path.read_text().replace("single_server", "synchronous_standby"))
    cluster.nodes.append(node)
    try:
        cluster.deploy_application({"all_tickets": TICKET_QUERIES["all_tickets"]}, TICKET_MUTATIONS)
        old_catalog_id = bytes(json.loads(cluster.export_catalog().read_text())["id"]).hex()
        cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
        node.start()
    except AssertionError as error:
        if has_trigger and "synchronous_commit" in str(error):
            return "(the setting is refused)"
        raise
    writer = cluster.open_device("all_tickets")
    writer.run_mutation("set_note", id=1, note="rejected by the operator")
    cluster.wait_for_value("SELECT count(*) FROM muster.waiting_writes", 1)
    writer.set_online(False)
    write_id = cluster.run_sql("SELECT stream_id || ':' || sequence FROM muster.waiting_writes")
    time.sleep(1)
    old_catalog_hash = cluster.run_sql("SELECT md5(c::text) FROM muster.catalogs AS c ORDER BY deployment LIMIT 1")

    def has_effect(name):
        return cluster.run_sql(EFFECT_SQL[name].format(old_catalog_hash=old_catalog_hash)) == "t"

    proxy.is_downstream_paused = True
    application = cluster.write_application(
        {**TICKET_QUERIES, "ticket_ids": "SELECT id FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id"}, TICKET_MUTATIONS)
    arguments = {"revoke": ["--subject", "revoked_user"], "reject": ["--subject", "user1", "--write", write_id],
                 "retire": [old_catalog_id, "--unused-days", 0], "deploy": [application]}
    processes = {name: start_process(cluster.stack, "muster", name, *arguments[name], "--database-url", url,
                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for name in arguments}
    deadline = time.monotonic() + COMMAND_TIMEOUT_S
    while time.monotonic() < deadline and any(process.poll() is None for process in processes.values()):
        time.sleep(0.05)
    successful_names = [name for name, process in processes.items() if process.poll() == 0]
    for process in processes.values():
        stop_process(process)
    assert all(map(has_effect, successful_names)), f"one of {successful_names} has no effect on the primary"

    primary.stop("immediate")
    proxy.cut_connections()
    cluster.database = max(standbys, key=lambda server: int(server.run_sql("SELECT pg_last_wal_receive_lsn() - '0/0'")))
    cluster.run_sql("SELECT pg_promote()")
    proxy.target_port, proxy.is_downstream_paused = cluster.database.port, False
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'", 1)
    lost_names = [name for name in successful_names if not has_effect(name)]
    if not lost_names:
        return f"(commands that reported success: {successful_names})"

    cluster.run_sql("DROP TRIGGER block_note ON tickets")
    writer.set_online(True)
    writer.wait_until_settled()
    reader = Device(cluster, 1, cluster.create_token(1, subject="revoked_user"))
    reader.start("--catalog", cluster.export_catalog())
    reader.subscribe("all_tickets")
    time.sleep(4)
    row_counts = [len(reader.get_rows("all_tickets"))]
    node.stop()
    node.start()
    reader.restart("--catalog", cluster.export_catalog())
    time.sleep(4)
    row_counts.append(len(reader.get_rows("all_tickets")))
    note = json.dumps(cluster.run_sql("SELECT note FROM tickets WHERE id = 1"))
    require_promise(False, f"{lost_names} exited with 0 and the failover undid them; the revoked subject reads {row_counts[0]} rows, "
                    f"and {row_counts[1]} after a restart of the node; the column of the rejected write is {note}")


run_reproducer(check)
