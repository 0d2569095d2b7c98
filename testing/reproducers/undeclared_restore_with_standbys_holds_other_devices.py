"""Until a restore is declared, a device that has lost no write continues, also on a shard with standbys.

Control: the restore is declared first.
"""

from declaration_before_cutover_holds_shard import move_node, start_with_copy
from harness import require_promise, run_command, run_reproducer, wait_until


def check(cluster, has_trigger):
    proxy, device, copy = start_with_copy(cluster)
    if not has_trigger:
        run_command("muster", "restore", "--no-revocations", "--database-url", copy.url)
    # The node serves a position far beyond the copy's end.
    cluster.run_sql("SELECT pg_switch_wal(); INSERT INTO notes (owner_id, body) VALUES (2, 'lost')")
    cluster.open_device("my_notes", owner_id=2).stop()
    move_node(cluster, proxy, copy)
    device.run_mutation("create_note", body="valid")
    device.set_online(True)
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write is tried")
    blocked_write = device.get_status()["blocked_write"]
    require_promise(not blocked_write, f"the write of an unaffected device waits: {blocked_write}")


run_reproducer(check, known_failure="restore_not_declared")
