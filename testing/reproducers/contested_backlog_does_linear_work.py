"""A backlog in which each write is rejected reads a bounded number of rejections per write, and none of a year ago.

The writes have an undeclared trigger, so each has a transaction of its own. The device restarts after the first.
Control: the office changes no row, so only the first write is rejected.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA

WRITE_COUNT, OLD_REJECTION_COUNT = 200, 2000
READS_PER_WRITE_MAX = 20
SCHEMA = """
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER keep_row BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION keep_row();
"""
# PostgreSQL counts the reads of the node's own view too, which gets each rejection once.
HISTORY_SQL = f"""WITH stream AS (
        INSERT INTO muster.write_streams SELECT subject, device_id, gen_random_uuid(), {OLD_REJECTION_COUNT}, now() - interval '1 year' FROM muster.write_streams RETURNING *)
    INSERT INTO muster.rejections (subject, device_id, stream_id, sequence, code, reason, rejected_at)
    SELECT subject, device_id, stream_id, generate_series(1, sequence), 'no_row', 'old', updated_at FROM stream"""


def check(cluster, has_trigger):
    node = cluster.start(NOTE_SCHEMA + SCHEMA, NOTE_QUERIES, {"edit_note": f"UPDATE notes SET body = :body {OWN_ROW}"})
    device = cluster.open_device("notes")
    device.run_mutation("edit_note", id=2, body="confirmed")
    device.wait_until_settled()
    inserted_at = cluster.run_sql(f"{HISTORY_SQL}; SELECT now()")
    cluster.wait_for_value(f"SELECT count(*) > 0 FROM muster.position_times WHERE marked_at > '{inserted_at}'", "t")
    cluster.run_sql("UPDATE notes SET body = 'later' WHERE id = 2")
    device.wait_until_settled()
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET revision = 2" * has_trigger)
    device.run_mutation("edit_note", id=1, body="")
    device.restart("--offline")
    for index in range(WRITE_COUNT - 1):
        device.run_mutation("edit_note", id=1, body=f"edit {index}")
    device.set_online(True)
    assert len(wait_for_verdicts(device)) == (WRITE_COUNT if has_trigger else 1), device.get_rejections()[:3]
    # A session reports its statistics when it ends.
    node.stop()
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()", 0)
    read_count = int(cluster.run_sql("SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_all_tables WHERE relid = 'muster.rejections'::regclass"))
    require_promise(read_count <= READS_PER_WRITE_MAX * WRITE_COUNT + 4 * OLD_REJECTION_COUNT, f"{WRITE_COUNT} writes have read {read_count} rejections")
    return f"({read_count} reads)"


run_reproducer(check)
