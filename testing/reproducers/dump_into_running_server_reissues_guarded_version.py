"""Regression test: after a dump is loaded into the server that made it, a pending edit's guard matches another writer's version and overwrites that edit.

Promise: a write that was pending is `superseded` if its guard matches a version that another writer has produced since the restore.
Control: PostgreSQL restarts before the load.
"""

import time

from harness import require_promise, run_command, run_reproducer
from operator_support import CLOCK_MARK_DELAY_S, list_rejection_codes, run_muster, wait_for_database

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL, revision int NOT NULL);
INSERT INTO notes VALUES (1, 1, 'backup', 1)"""
QUERIES = {"notes": "SELECT id, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": """
    UPDATE notes SET body = :body, revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND revision = :revision"""}


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, QUERIES, MUTATIONS)
    database, dump_path = cluster.database, cluster.directory / "dump"
    device = cluster.open_device("notes")
    time.sleep(CLOCK_MARK_DELAY_S)
    run_command(database.binary_directory / "pg_dump", "-Fc", "-d", database.url, "-f", dump_path)
    cluster.run_sql("UPDATE notes SET body = 'lost', revision = 2")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("edit_note", id=1, body="based on the lost edit", revision=2)

    node.stop()
    if not has_trigger:
        database.stop()
        database.start()
    run_command(database.binary_directory / "pg_restore", "--clean", "--if-exists", "-d", database.url, dump_path)
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    other_device = cluster.open_device("notes", token=cluster.create_token(1, "colleague"))
    other_device.run_mutation("edit_note", id=1, body="after the restore", revision=1)
    cluster.wait_for_value("SELECT body FROM notes", "after the restore")
    device.set_online(True)
    wait_for_database(cluster, device)
    body = cluster.run_sql("SELECT body FROM notes")
    require_promise(body == "after the restore", f"a confirmed edit is overwritten by {body!r}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
