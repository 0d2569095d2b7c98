"""Regression test: a pending edit is rejected if plain SQL wrote its row after the backup's last clock mark.

Control: a clock mark follows that write.
"""

from harness import require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer
from version_support import MUTATIONS, QUERIES, SCHEMA


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device, session = cluster.open_device("notes"), cluster.database.open_session()

    session.run_sql("BEGIN; SELECT FROM muster.clock_marks FOR UPDATE")
    # The backup's end is otherwise taken to be a second after its last mark.
    wait_until(lambda: cluster.run_sql("SELECT max(marked_at) < now() - interval '1.5 s' FROM muster.clock_marks") == "t", "the last mark is old")
    cluster.run_sql("UPDATE notes SET revision = 2")
    if not has_trigger:
        session.run_sql("COMMIT; SELECT muster.advance_mark(muster.get_epoch())")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("edit_note", id=device.get_ids("notes")[0], revision=2)
    restore_with_other_writer(cluster, create_base_backup(cluster), device, "")
    require_promise(not device.get_rejections(), f"an uncontested edit is rejected: {list_rejection_codes(device)}")


run_reproducer(check)
