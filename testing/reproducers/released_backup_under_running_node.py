"""A backup of the last release is restored under an upgraded node. The device says why it waits, and its deletes then return.

That release has confirmed those, and recorded no effects, so the delete that finds no row is reported. Control: the node restarts.
"""

import os

from access_support import is_true_within
from harness import (
    TICKET_MUTATIONS,
    TICKET_QUERIES,
    TICKET_SCHEMA,
    Node,
    require_promise,
    run_command,
    run_reproducer,
    start_process,
    wait_until,
)
from operator_support import create_base_backup, restore_base_backup, run_muster, wait_for_database
from release_support import ReleasedDevice

MUTATIONS = {**TICKET_MUTATIONS, "delete_later": "DELETE FROM tickets WHERE id > :id AND owner_id = :auth_owner_id",
             "delete_if_present": "-- rows: any\n" + TICKET_MUTATIONS["delete_ticket"]}


def check(cluster, has_trigger, uses_dump=False):
    release = os.environ["MUSTER_RELEASE"]
    cluster.start_database(TICKET_SCHEMA)
    database, cluster.queries = cluster.database, TICKET_QUERIES
    run_command(release, "deploy", cluster.write_application(TICKET_QUERIES, MUTATIONS), "--database-url", database.url)
    node = Node(cluster, database.url, {})
    cluster.nodes.append(node)
    with open(node.log_path, "a") as log_file:
        node.process = start_process(cluster.stack, release, "serve", "--config", node.directory / "muster.toml", stderr=log_file)
    wait_until(node.is_ready, "the released node is ready")
    device = ReleasedDevice(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("all_tickets")
    backup_directory, dump_path = create_base_backup(cluster), cluster.directory / "dump"
    run_command(database.binary_directory / "pg_dump", "-Fc", "-d", database.url, "-f", dump_path)
    device.run_mutation("create_ticket", id=0, due_at="2030-01-01T00:00:00Z")
    device.run_mutation("rename_ticket", id=1, title="edited")
    for name, ticket_id in (("delete_ticket", 0), ("delete_ticket", 1), ("delete_if_present", 2), ("delete_if_present", 99), ("delete_later", 58)):
        device.run_mutation(name, id=ticket_id)
    device.wait_until_settled()
    device.set_online(False)
    node.stop()
    cluster.deploy_application(TICKET_QUERIES, MUTATIONS)
    node.start()

    cluster.nodes.clear()
    if uses_dump:
        run_command("sh", "-c", '"$0" --clean --if-exists -d "$1" "$2" || true', database.binary_directory / "pg_restore", database.url, dump_path)
    else:
        restore_base_backup(cluster, backup_directory, is_declared=False)
    cluster.nodes.append(node)
    if not has_trigger:
        node.stop()
        node.start()
    device.set_online(True)
    require_promise(is_true_within(lambda: "restore_not_declared" in str(device.get_status()["blocked_write"]), 60),
                    f"the device does not say why it waits: {device.get_status()}")
    cluster.deploy_application()
    run_muster(cluster, "restore", "--no-revocations")
    wait_for_database(cluster, device)
    reports = [(report["args"]["id"], report["code"]) for report in device.get_rejections()]
    require_promise(device.get_ids("all_tickets") == list(range(3, 59)) and reports == [(99, "superseded")], f"the rejections are {reports}")


if __name__ == "__main__":
    run_reproducer(check)
