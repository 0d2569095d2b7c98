"""Regression test: after the upgrade from 5416902, a migration that locks a table which no definition uses leaves the nodes serving.

That release deployed two versions of the application. The migration adds an enum label, and then locks the other table.
Control: that release deployed only the second version.
"""

import os
import time

from harness import TICKET_MUTATIONS, TICKET_SCHEMA, require_promise, run_reproducer

LOCK_DURATION_S = 20
SCHEMA = TICKET_SCHEMA + """
CREATE TYPE ticket_state AS ENUM ('open');
ALTER TABLE tickets ADD state ticket_state;
CREATE TABLE import_log (id int PRIMARY KEY, created_at timestamptz DEFAULT now())"""
QUERIES = {"all_tickets": "SELECT id, title, state FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    new_path, release_directory = os.environ["PATH"], cluster.directory / "release"
    cluster.start_database(SCHEMA)
    release_directory.mkdir()
    (release_directory / "muster").symlink_to(os.environ["MUSTER_RELEASE"])
    os.environ["PATH"] = f"{release_directory}:{new_path}"
    if has_trigger:
        cluster.deploy_application({"all_tickets": QUERIES["all_tickets"].replace(", state", "")}, TICKET_MUTATIONS)
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    os.environ["PATH"] = new_path
    cluster.deploy_application()
    nodes = [cluster.start_node() for _ in range(2)]
    device = cluster.open_device("all_tickets")

    cluster.database.open_session().run_sql("ALTER TYPE ticket_state ADD VALUE 'closed'; BEGIN; ALTER TABLE import_log ALTER id TYPE bigint")
    deadline = time.monotonic() + LOCK_DURATION_S
    while time.monotonic() < deadline and any(node.is_ready() for node in nodes):
        time.sleep(0.2)
    require_promise(all(node.is_ready() for node in nodes), f"the nodes refuse all devices: {nodes[0].log_path.read_text()[-90:].strip()}")
    cluster.start_node()
    device.run_mutation("rename_ticket", id=1, title="renamed")
    device.wait_until_settled()


run_reproducer(check)
