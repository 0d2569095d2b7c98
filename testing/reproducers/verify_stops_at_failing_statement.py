"""Regression test: `muster verify` must check and report the other views if the SQL of one view fails.

A row of another owner has a code that is no number. Control: it has a number.
"""

import subprocess

from access_support import fetch_result
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = """INSERT INTO tickets VALUES (100, 2, now(), 'other');
CREATE TABLE readings (id int PRIMARY KEY, ticket_id bigint NOT NULL REFERENCES tickets, code text NOT NULL);
INSERT INTO readings VALUES (1, 1, '1'), (2, 100, '{}')"""
QUERY = "SELECT r.id FROM readings r JOIN tickets t ON t.id = r.ticket_id WHERE t.owner_id = :auth_owner_id AND r.code::int > 0"


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + SCHEMA.format("x" if has_trigger else "2"), {**TICKET_QUERIES, "my_readings": QUERY})
    assert fetch_result(cluster.open_device("all_tickets"), "my_readings")["rows"] == [{"id": 1}]
    cluster.wait_for_value("SELECT count(*) FROM muster.live_nodes WHERE is_ready", 1)
    command = ["muster", "verify", "--database-url", cluster.database.url]
    output = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False).stdout.strip()
    require_promise(" equal" in output, f"muster verify reports no view and names no query: {output}")


run_reproducer(check)
