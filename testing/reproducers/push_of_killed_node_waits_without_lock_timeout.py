"""A push whose function has an exception handler stops waiting for a lock although its node is killed.

Control: the node keeps running.
"""

from harness import OWN_ROW, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE statistics AS SELECT 0 AS edit_count;
CREATE FUNCTION count_edit(note text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN UPDATE statistics SET edit_count = edit_count + 1; RETURN note; EXCEPTION WHEN OTHERS THEN RETURN note; END $$;
"""


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, TICKET_QUERIES, {"set_note": f"UPDATE tickets SET note = count_edit(:note) {OWN_ROW}"})
    device = cluster.open_device("all_tickets")
    cluster.database.open_session().run_sql("BEGIN; UPDATE statistics SET edit_count = 0")
    monitor, start_times = cluster.database.open_session(), {}

    def list_lock_waits():
        return monitor.run_sql("SELECT extract(epoch FROM waitstart) FROM pg_locks WHERE waitstart IS NOT NULL").split()

    def has_second_attempt():
        start_times.update(dict.fromkeys(list_lock_waits()))
        return len(start_times) > 1

    device.run_mutation("set_note", id=1, note="edited")
    wait_until(has_second_attempt, "the second attempt of the push")
    if has_trigger:
        node.stop()
    start_time = list(start_times)[-1]
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'CALL muster.push%' "
                           f"AND query_start < to_timestamp({start_time})", 0)
    log = (cluster.database.directory / "server.log").read_text()
    require_promise("due to statement timeout" not in log, "the push waited for a lock until its statement timeout")


run_reproducer(check)
