"""Regression test: after 150 rejected edits, a guard that reads a view rejects only the later edits of the same notes.

Control: nobody else writes.
"""

from guard_support import EDIT_SQL, QUERIES, SCHEMA
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    cluster.start(SCHEMA + "INSERT INTO notes SELECT n, 1, 1, 'original' FROM generate_series(2, 300) AS n;", QUERIES, {
        "edit_note": f"-- access: public\n{EDIT_SQL} EXISTS (SELECT FROM live_notes AS n WHERE n.id = :id AND n.revision = :seen)"})
    device = cluster.open_device("all_notes")
    device.set_online(False)
    contested_count = 150 if has_trigger else 0
    cluster.run_sql(f"UPDATE notes SET body = 'other writer', revision = 2 WHERE id <= {contested_count}")
    for seen, first_id in ((1, 1), (2, 101)):
        for note_id in range(first_id, 301):
            device.run_mutation("edit_note", id=note_id, body=f"edit {seen}", seen=seen)
    device.set_online(True)
    device.wait_until_settled(timeout_s=240)
    wrong_ids = [row["id"] for row in device.get_rows("all_notes")
                 if row["body"] != ("other writer" if row["id"] <= contested_count else "edit 1" if row["id"] <= 100 else "edit 2")]
    require_promise(not wrong_ids, f"{len(wrong_ids)} notes have a wrong body, such as {wrong_ids[:5]}")


run_reproducer(check)
