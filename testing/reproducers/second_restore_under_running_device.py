"""A write that a second restore brings back loses its report, while its node and its device run through both restores.

The first backup lacks the write's row, so its replay is rejected as `no_row`. The second backup has the write.
Control: the device reconnects after the second restore.
"""

import itertools
import shutil

from harness import poll_until, require_promise, run_command, run_reproducer, wait_until
from operator_support import create_base_backup, list_rejection_codes, run_muster

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL DEFAULT 'open');
CREATE TABLE events (id int PRIMARY KEY, owner_id int NOT NULL)"""
QUERIES = {
    "open_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id AND status = 'open' ORDER BY id",
    "events": "SELECT id FROM events WHERE owner_id = :auth_owner_id ORDER BY id",
}
ADD_EVENT_SQL = "INSERT INTO events (id, owner_id) VALUES (:id, :auth_owner_id)"
MUTATIONS = {"add_event": ADD_EVENT_SQL, "close_job": f"UPDATE jobs SET status = 'closed' WHERE id = :id AND owner_id = :auth_owner_id; {ADD_EVENT_SQL}"}
# The query, and when the device makes a further write that the second restore loses.
CASES = list(itertools.product(QUERIES, (None, "before", "between")))


def restore_under_node(cluster, backup_directory):
    cluster.database.stop("immediate")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", backup_directory, cluster.database.directory)
    cluster.database.start()
    run_muster(cluster, "restore", "--no-revocations")


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    devices = {number: cluster.open_device(query, owner_id=number) for number, (query, _) in enumerate(CASES, 1)}

    def add_events(moment):
        for number, device in devices.items():
            if CASES[number - 1][1] == moment:
                device.run_mutation("add_event", id=100 + number)
            device.wait_until_settled()

    older_backup_directory = create_base_backup(cluster, "older_backup")
    for number, device in devices.items():
        cluster.run_sql(f"INSERT INTO jobs VALUES ({number}, {number})")
        device.run_mutation("close_job", id=number)
        device.wait_until_settled()
    newer_backup_directory = create_base_backup(cluster, "newer_backup")
    add_events("before")

    restore_under_node(cluster, older_backup_directory)
    wait_until(lambda: all(list_rejection_codes(device) == [("close_job", "no_row")] for device in devices.values()), "each replay is rejected")
    add_events("between")
    restore_under_node(cluster, newer_backup_directory)
    for device in devices.values():
        if not has_trigger:
            device.restart()
        device.wait_until_settled()
    assert cluster.run_sql("SELECT count(*) FROM jobs WHERE status = 'closed'") == str(len(CASES))

    def list_reported_cases():
        return [(CASES[number - 1], codes) for number, device in devices.items() if (codes := list_rejection_codes(device))]

    require_promise(poll_until(lambda: not list_reported_cases(), 30), f"applied writes are still reported: {list_reported_cases()}")


run_reproducer(check)
