"""The work for a write must not grow with its backlog's rejections, also if its guard reads a view. The script counts how often the database
computes the key of a write.

Control: the same guard reads the table itself.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer
from limits_finds_support import EDIT_NOTE_SQL, NOTE_QUERIES, NOTE_SCHEMA

WRITE_COUNT, CONTESTED_COUNT = 60, 40
KEYS_PER_WRITE_MAX = 10


def check(cluster, has_trigger):
    guard = "EXISTS (SELECT FROM live_notes AS live WHERE live.id = :id AND live.revision = :revision)" if has_trigger else "revision = :revision"
    node = cluster.start(NOTE_SCHEMA, NOTE_QUERIES, {"edit_note": f"-- access: public\n{EDIT_NOTE_SQL} id = :id AND {guard}"}, track_functions="all")
    device = cluster.open_device("all_notes")
    device.set_online(False)
    cluster.run_sql(f"UPDATE notes SET body = 'other writer', revision = 2 WHERE id <= {CONTESTED_COUNT}")
    for note_id in range(1, WRITE_COUNT + 1):
        device.run_mutation("edit_note", id=note_id, body="edited", revision=1)
    device.set_online(True)
    assert len(wait_for_verdicts(device)) == CONTESTED_COUNT, device.get_rejections()
    # A session reports its statistics when it ends.
    node.stop()
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()", 0)
    key_count = int(cluster.run_sql("SELECT coalesce(sum(calls), 0) FROM pg_stat_user_functions WHERE funcname = 'create_key'"))
    require_promise(key_count <= KEYS_PER_WRITE_MAX * WRITE_COUNT, f"the database has computed {key_count} keys for {WRITE_COUNT} writes")


run_reproducer(check)
