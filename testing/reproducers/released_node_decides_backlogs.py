#!/usr/bin/env python3
"""P1: after the migration, a node of 0.3.0 decides the backlogs of several devices, with triggers and each kind of rejection.

It has one push connection, so it sends several devices in one call.

Control: the node and the devices are of this release.
"""

import os
from unittest.mock import patch

from database_support import require_verdicts
from harness import OWN_ROW, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_command, run_reproducer

DEVICE_COUNT, ROUND_COUNT = 4, 5
SCHEMA = TICKET_SCHEMA + f"""
INSERT INTO tickets SELECT n, n, now(), 'ticket' FROM generate_series(100, 99 + {DEVICE_COUNT}) n;
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, amount int CHECK (amount > 0));
CREATE FUNCTION check_ticket() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.quantity < 0 THEN RAISE 'the quantity is negative' USING ERRCODE = 'WK001'; END IF;
    NEW.note := current_setting('request.jwt.claim.sub');
    RETURN NEW;
END $$;
CREATE TRIGGER check_ticket BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION check_ticket();
"""
MUTATIONS = {"add_quantity": f"UPDATE tickets SET quantity = quantity + :amount {OWN_ROW}",
             "add_line": "INSERT INTO lines VALUES (:id, :auth_owner_id, 100 / :divisor)"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.queries = TICKET_QUERIES
    release = os.environ["MUSTER_LAST_RELEASE"]
    run_command(release, "deploy", cluster.write_application(TICKET_QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    programs = {"PATH": f"{os.path.dirname(release)}:{os.environ['PATH']}"} if has_trigger else {}
    with patch.dict(os.environ, programs):
        cluster.start_node(push_connection_count=1)
        devices = [cluster.open_device("all_tickets", owner_id=100 + index) for index in range(DEVICE_COUNT)]
    cluster.deploy_application(TICKET_QUERIES, {**MUTATIONS, "add_quantity": "-- shared transaction: check_ticket\n" + MUTATIONS["add_quantity"]})
    for device in devices:
        device.set_online(False)
        for number in range(ROUND_COUNT):
            for divisor in (0, -1, 1, 1):
                device.run_mutation("add_line", id=device.owner_id * 100 + number, divisor=divisor)
            for ticket_id, amount in ((device.owner_id, 1), (device.owner_id, -99), (1, 1)):
                device.run_mutation("add_quantity", id=ticket_id, amount=amount)
    for device in devices:
        device.set_online(True)
    for device in devices:
        require_verdicts(device)
        codes = [rejection["code"] for rejection in device.get_rejections()]
        require_promise(codes == ["22012", "23514", "23505", "WK001", "no_row"] * ROUND_COUNT, f"the rejections have the codes {codes}")
    counts = cluster.run_sql(f"""SELECT count(*), (SELECT count(*) FROM lines) FROM tickets
                                 WHERE quantity = {ROUND_COUNT} AND note = 'user' || owner_id""")
    require_promise(counts == f"{DEVICE_COUNT}|{DEVICE_COUNT * ROUND_COUNT}", f"the counts of right tickets and of lines are {counts}")


run_reproducer(check)
