"""With German `lc_messages`, a renamed label makes a write wait, and a violated policy rejects one.

The script needs `localedef`, the `de_DE` locale source and a PostgreSQL build with translations.
Control: `lc_messages` is C.
"""

import os
import time

from database_support import list_rejection_codes, require_verdicts, wait_for_verdict_or_wait
from harness import BrokenPromise, require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TYPE job_status AS ENUM ('open', 'closed');
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status job_status NOT NULL);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs VALUES (1, 1, 'open');
CREATE TABLE expenses (id bigint PRIMARY KEY, owner_id int NOT NULL, amount int NOT NULL);
CREATE ROLE technician;
GRANT ALL ON expenses TO technician;
ALTER TABLE expenses ENABLE ROW LEVEL SECURITY;
CREATE POLICY small_expenses ON expenses TO technician USING (amount <= 100);
"""
QUERIES = {"jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_status": "UPDATE jobs SET status = :status WHERE id = :id AND owner_id = :auth_owner_id",
             "add_expense": "-- policies of: technician\nINSERT INTO expenses (id, owner_id, amount) VALUES (:id, :auth_owner_id, :amount)"}


def check(cluster, has_trigger):
    run_command("localedef", "-i", "de_DE", "-f", "UTF-8", cluster.directory / "de_DE.UTF-8")
    os.environ["LOCPATH"] = str(cluster.directory)
    cluster.start(SCHEMA, QUERIES, MUTATIONS, lc_messages="de_DE.UTF-8" if has_trigger else "C")
    problems = []

    device = cluster.open_device("jobs")
    device.set_online(False)
    device.run_mutation("set_status", id=1, status="closed")
    cluster.run_sql("ALTER TYPE job_status RENAME VALUE 'closed' TO 'done'")
    device.set_online(True)
    wait_for_verdict_or_wait(device)
    time.sleep(1)
    cluster.run_sql("ALTER TYPE job_status RENAME VALUE 'done' TO 'closed'")
    require_verdicts(device)
    if codes := list_rejection_codes(device):
        problems.append(f"the write with the renamed label was rejected with {codes}")

    device.run_mutation("add_expense", id=1, amount=500)
    try:
        require_verdicts(device)
    except BrokenPromise as error:
        problems.append(f"the write that violates the policy is not rejected: {error}")
    require_promise(not problems, "; ".join(problems))


run_reproducer(check)
