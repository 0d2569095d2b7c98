"""Regression test: a pending edit is rejected if plain SQL wrote its row after the backup's last clock mark.

Control: a clock mark follows that write.
"""

from harness import require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer
from version_support import MUTATIONS, QUERIES, SCHEMA


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device, session = cluster.open_device("notes"), cluster.database.open_session()

    def write_after_last_mark():
        session.run_sql("COMMIT; SELECT muster.mark_clock(); BEGIN; SELECT FROM muster.clock_marks FOR UPDATE")
        cluster.run_sql("UPDATE notes SET revision = 2")
        return cluster.run_sql("SELECT max(marked_at) > now() - interval '1 s' FROM muster.clock_marks") == "t"

    wait_until(write_after_last_mark, "the write is within a second of the last clock mark", 120)
    if not has_trigger:
        session.run_sql("COMMIT; SELECT muster.advance_mark(muster.get_epoch())")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("edit_note", id=device.get_ids("notes")[0], revision=2)
    restore_with_other_writer(cluster, create_base_backup(cluster), device, "")
    require_promise(not device.get_rejections(), f"an uncontested edit is rejected: {list_rejection_codes(device)}")


if __name__ == "__main__":
    run_reproducer(check)
