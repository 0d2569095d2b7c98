#!/usr/bin/env python3
"""P4: 500 pending writes that fire a trigger are decided in time although each commit takes 100 ms.

`commit_delay` stands for a synchronous standby in another region. Without a declaration or `pipelined_commits`, each such write
must be durable before the next can see it (slow_commits_delay_trigger_backlog.py).

Control: commits are fast.
"""

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, poll_until, require_promise, run_cases

WRITE_COUNT = 500
TRIGGER_SQL = """
CREATE FUNCTION record_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := now(); RETURN NEW; END $$;
CREATE TRIGGER record_time BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION record_time();
"""


def push_backlog(cluster, has_trigger, annotation="", **limits):
    cluster.start_database(TICKET_SCHEMA + TRIGGER_SQL)
    cluster.deploy_application(TICKET_QUERIES, {"add_quantity": annotation + TICKET_MUTATIONS["add_quantity"]})
    cluster.start_node(**limits)
    device = cluster.open_device("all_tickets")
    device.set_online(False)
    for index in range(WRITE_COUNT):
        device.run_mutation("add_quantity", id=index % 50 + 1, amount=1)
    if has_trigger:
        cluster.run_sql("ALTER SYSTEM SET commit_delay = 100000; ALTER SYSTEM SET commit_siblings = 0; SELECT pg_reload_conf()")
    device.set_online(True)
    is_settled = poll_until(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S)
    require_promise(is_settled, f"{device.get_status()['pending_write_count']} writes are pending after {SETTLE_TIMEOUT_S} s")
    assert cluster.run_sql("SELECT sum(quantity) FROM tickets") == str(WRITE_COUNT)


def declared_trigger_shares_a_commit(cluster, has_trigger):
    push_backlog(cluster, has_trigger, "-- shared transaction: record_time\n")


def pipelined_commits_need_no_declaration(cluster, has_trigger):
    push_backlog(cluster, has_trigger, pipelined_commits=True)


run_cases(declared_trigger_shares_a_commit, pipelined_commits_need_no_declaration)
