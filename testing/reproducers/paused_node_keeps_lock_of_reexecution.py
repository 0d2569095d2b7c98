"""P4 and ST1: a node is paused while it runs a re-executed query, and a migration needs the table's lock. A write on another node is
confirmed.

Control: the node is paused between two runs.
"""

import signal

from harness import (
    SETTLE_TIMEOUT_S,
    TICKET_MUTATIONS,
    TICKET_QUERIES,
    TICKET_SCHEMA,
    poll_until,
    require_promise,
    run_reproducer,
    wait_until,
)

# The function only makes the run long enough for the pause to fall inside it.
SCHEMA = TICKET_SCHEMA + """
CREATE FUNCTION get_rating(owner int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN
    PERFORM pg_sleep(0.5); RETURN (SELECT sum(quantity) FROM tickets WHERE owner_id = owner); END $$;
"""
QUERIES = TICKET_QUERIES | {"rating": "SELECT id, get_rating(owner_id) AS rating FROM tickets WHERE owner_id = :auth_owner_id AND id = 1"}


def check(cluster, has_trigger):
    cluster.access += "\nfunction: get_rating reads tickets"
    paused_node = cluster.start(SCHEMA, QUERIES, TICKET_MUTATIONS)
    reader = cluster.open_device("rating")
    if has_trigger:
        cluster.run_sql("UPDATE tickets SET quantity = 1 WHERE id = 2")
        cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 1)
    paused_node.process.send_signal(signal.SIGSTOP)
    reader.stop()
    cluster.nodes.clear()
    cluster.start_node()
    device = cluster.open_device("all_tickets")
    cluster.database.open_session().send_sql("ALTER TABLE tickets ADD COLUMN color text")
    wait_until(lambda: cluster.run_sql("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'ALTER TABLE%')") == "t", "the migration has started")
    device.run_mutation("rename_ticket", id=3, title="edited")
    is_confirmed = poll_until(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S + 10)
    blockers = cluster.run_sql("SELECT application_name, state, date_trunc('second', now() - xact_start) FROM pg_stat_activity "
                               "WHERE pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE query LIKE 'ALTER TABLE%')")
    require_promise(is_confirmed, f"a write on the healthy node is pending after {SETTLE_TIMEOUT_S + 10} s, and the migration waits for {blockers}")


run_reproducer(check)
