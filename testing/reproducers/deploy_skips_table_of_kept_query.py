"""After a migration swaps a table that only a kept query reads, `muster deploy` repairs that query.

Control: the newest catalog also reads the table.
"""

import time

from harness import require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO notes VALUES (1, 1), (2, 1);
"""
SWAP_SQL = """BEGIN; CREATE TABLE new_notes (LIKE notes INCLUDING ALL); INSERT INTO new_notes TABLE notes;
DROP TABLE notes; ALTER TABLE new_notes RENAME TO notes; COMMIT"""
JOBS_SQL, NOTES_SQL = (f"SELECT id FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id" for table in ("jobs", "notes"))


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"my_jobs": JOBS_SQL, "my_notes": NOTES_SQL}, {})
    device = cluster.open_device("my_notes", options=("--catalog", cluster.export_catalog()))
    directory = cluster.write_application({"my_jobs": JOBS_SQL, **({} if has_trigger else {"own_notes": NOTES_SQL})}, {})
    run_muster(cluster, "deploy", directory, "--keep-old")
    cluster.run_sql(SWAP_SQL)
    device.wait_for_status("my_notes", "error")
    run_muster(cluster, "deploy", directory)
    cluster.run_sql("DELETE FROM notes WHERE id = 1")
    deadline = time.monotonic() + 35
    while device.find_difference("my_notes") and time.monotonic() < deadline:
        time.sleep(0.5)
    difference = device.find_difference("my_notes")
    require_promise(not difference, f"35 s after muster deploy, the device shows {device.get_ids('my_notes')}, expected [2]: {difference}")


run_reproducer(check)
