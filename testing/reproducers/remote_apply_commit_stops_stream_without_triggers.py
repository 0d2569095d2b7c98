"""Regression test: without the event triggers, one commit that waits for a standby's replay must not stop every list (P4).

With `synchronous_commit = remote_apply`, one session deletes a row that no list shows, and another replaces a row by a partition.
The standby has flushed both commits, and its replay is paused. Control: the triggers exist.
"""

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from promotion_support import start_synchronous_standby
from stress_support import poll_until

PARTS_SQL = """;
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL) PARTITION BY LIST (id);
CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (1);
CREATE TABLE parts_2 (LIKE parts INCLUDING ALL);
INSERT INTO parts VALUES (1, 1); INSERT INTO parts_2 VALUES (2, 1)"""
QUERIES = TICKET_QUERIES | {"my_parts": "SELECT id FROM parts WHERE owner_id = :auth_owner_id ORDER BY id"}
TRANSACTIONS = ["DELETE FROM tickets WHERE id = 60", "DELETE FROM parts; ALTER TABLE parts ATTACH PARTITION parts_2 FOR VALUES IN (2)"]


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + PARTS_SQL)
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    if has_trigger:
        cluster.run_sql("DROP EVENT TRIGGER muster_ddl; DROP EVENT TRIGGER muster_repair; SELECT muster.record_table_states()")
    standby = start_synchronous_standby(cluster, cluster.database, "db2")
    cluster.start_node()
    device = cluster.open_device("next_tickets", "my_parts")
    standby.run_sql("SELECT pg_wal_replay_pause()")
    for sql in TRANSACTIONS:
        cluster.database.open_session().send_sql(f"SET application_name = writer; SET synchronous_commit = remote_apply; BEGIN; {sql}; COMMIT")
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'writer'", 2)
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    is_settled = poll_until(lambda: not device.find_difference("next_tickets"), SETTLE_TIMEOUT_S)
    require_promise(is_settled, f"the reassigned ticket is still shown after {SETTLE_TIMEOUT_S} s: {device.find_difference('next_tickets')}")
    standby.run_sql("SELECT pg_wal_replay_resume()")
    cluster.wait_for_value("SELECT id FROM parts", 2)
    device.wait_until_settled()
    results = [own for own in device.list_results("my_parts") if own["status"] == "current"]
    require_promise(all(own["rows"] for own in results), "the list of parts was empty")


run_reproducer(check)
