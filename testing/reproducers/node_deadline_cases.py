"""P4: a node's waits for PostgreSQL end, and the node leaves behind neither a slot nor a deadlock."""

import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from harness import SETTLE_TIMEOUT_S, Proxy, poll_until, require_promise, run_cases, wait_until

SLOTS_SQL = "SELECT slot_name FROM pg_replication_slots"
SLOT_COUNT_SQL = "SELECT count(*) FROM pg_replication_slots"
# It takes the spinlocks that a stopped walsender can hold while it reads the WAL of another database.
LOCK_PROBE_SQL = """SELECT pg_current_wal_flush_lsn(), count(*) FROM pg_replication_slots, pg_stat_replication;
                    SELECT string_agg(concat(pid, '/', wait_event_type IS NULL), ',') FROM pg_stat_activity WHERE backend_type = 'walsender'"""


def send_signal(process_id, signal_number):
    with suppress(ProcessLookupError):
        os.kill(process_id, signal_number)


def is_running(process_id):
    with suppress(OSError):
        return ") T " not in Path(f"/proc/{process_id}/stat").read_text()


def try_stop_walsender(cluster, writer, is_working):
    """Returns the process id of the only walsender if it has stopped that in the expected state, and without a lock."""
    process_ids = cluster.run_sql("SELECT active_pid FROM pg_replication_slots").split()
    if len(process_ids) != 1:
        return None
    process_id = int(process_ids[0])
    cluster.stack.callback(send_signal, process_id, signal.SIGCONT)
    if is_working:
        writer.send_sql("SELECT count(pg_logical_emit_message(true, '', '')) FROM generate_series(1, 200000)")
        writer.read_output()
    send_signal(process_id, signal.SIGSTOP)
    wait_until(lambda: not is_running(process_id), "the walsender is stopped")
    with suppress(subprocess.TimeoutExpired):
        probe = subprocess.run(cluster.database.get_psql_command(), input=LOCK_PROBE_SQL, text=True, capture_output=True, timeout=3, check=True)
        if probe.stdout.split()[-1] == f"{process_id}/{'t' if is_working else 'f'}":
            return process_id
    send_signal(process_id, signal.SIGCONT)
    return None


def stop_walsender(cluster, is_working):
    """A walsender that is stopped while it works has no wait event, like one that decodes a bulk transaction."""
    cluster.run_sql("CREATE DATABASE other")
    writer = cluster.database.open_session()
    writer.run_sql("\\c other\nSELECT")
    deadline = time.monotonic() + 120
    while not (process_id := try_stop_walsender(cluster, writer, is_working)):
        assert time.monotonic() < deadline, "the walsender was never stopped in the expected state"
    return process_id


def check_frozen_walsender(cluster, has_trigger, is_working, node_count):
    cluster.start()
    for _ in range(node_count - 1):
        cluster.start_node()
    cluster.wait_for_value(SLOT_COUNT_SQL, 1)
    device = cluster.open_device("next_tickets")
    process_id = stop_walsender(cluster, is_working)
    if not has_trigger:
        send_signal(process_id, signal.SIGCONT)
    start_time = time.monotonic()
    cluster.run_sql("UPDATE tickets SET title = 'changed' WHERE id = 1")
    # The node gives the walsender 17 s, and the copy of its slot then reads the recent WAL again.
    is_settled = poll_until(lambda: not device.find_difference("next_tickets"), 2 * SETTLE_TIMEOUT_S)
    require_promise(is_settled, f"while the walsender is stopped, {device.find_difference('next_tickets')}")
    print(f"the list is current after {time.monotonic() - start_time:.1f} s")
    require_promise(all(node.get_metric("muster_stream_resets_total") == 1 for node in cluster.nodes), "a node has rebuilt its views")
    if has_trigger:
        # The former relay waits 15 s for its subscribers before it joins another.
        count_sql = f"{SLOT_COUNT_SQL} WHERE active_pid IS DISTINCT FROM {process_id}"
        wait_until(lambda: cluster.run_sql(count_sql) == "1", "the nodes share one slot", timeout_s=3 * SETTLE_TIMEOUT_S)
    send_signal(process_id, signal.SIGCONT)
    cluster.wait_for_value(SLOT_COUNT_SQL, 1)


def idle_walsender_freezes(cluster, has_trigger):
    """Control: it is stopped only briefly."""
    check_frozen_walsender(cluster, has_trigger, is_working=False, node_count=1)


def working_walsender_of_relay_freezes(cluster, has_trigger):
    """Control: it is stopped only briefly."""
    check_frozen_walsender(cluster, has_trigger, is_working=True, node_count=2)


def node_stops_while_it_copies_slot(cluster, has_trigger):
    """Each reply on the node's replication connection takes 1 s. Control: it stops after the copy has become its source."""
    relay_node = cluster.start()
    proxy = Proxy(cluster.stack, cluster.database.port, marker=b"replication")
    node = cluster.start_node(cluster.database.url.replace(str(cluster.database.port), str(proxy.port)))
    cluster.wait_for_value(SLOT_COUNT_SQL, 1)
    relay_slot = cluster.run_sql(SLOTS_SQL)
    proxy.downstream_delay_s = 1 if has_trigger else 0
    relay_node.stop()
    cluster.wait_for_value(SLOT_COUNT_SQL, 2)
    if not has_trigger:
        cluster.wait_for_value("SELECT count(*) FROM muster.live_relays", 1)
    node.stop(signal.SIGTERM)
    require_promise(cluster.run_sql(SLOTS_SQL) == relay_slot, f"the node has left its slot: {node.log_path.read_text()[-300:]}")


def lock_tables_beside_node(cluster, table, has_trigger):
    """Like a dump that is loaded in one transaction, it locks `table` first, and later all others."""
    sql = "SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relnamespace = 'muster'::regnamespace AND relkind = 'r'"
    pause_sql = "SELECT pg_sleep(2.5);" if has_trigger else ""
    transaction = f"BEGIN; LOCK muster.{table}; {pause_sql} LOCK {cluster.run_sql(sql)}; COMMIT"
    result = subprocess.run(cluster.database.get_psql_command(), input=transaction, text=True, capture_output=True, timeout=SETTLE_TIMEOUT_S, check=False)
    require_promise(result.returncode == 0, f"the transaction that locks {table} first has failed: {result.stderr[:300]}")


def dump_locks_tables_in_another_order(cluster, has_trigger):
    """Control: the transaction does not pause."""
    cluster.start()
    device = cluster.open_device("next_tickets")
    for table in ("catalogs", "restores", "clock_marks", "nodes"):
        lock_tables_beside_node(cluster, table, has_trigger)
        cluster.wait_for_nodes()
    device.run_mutation("rename_ticket", id=1, title="renamed")
    device.wait_until_settled()


run_cases(idle_walsender_freezes, working_walsender_of_relay_freezes, node_stops_while_it_copies_slot, dump_locks_tables_in_another_order)
