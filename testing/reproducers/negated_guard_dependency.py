"""The edit after a rejected one does not overwrite another writer if its guard is "no newer version exists".

Control: the subquery is linked by `notes.id` in place of `:id`.
"""

from guard_support import EDIT_SQL, check_second_edit
from harness import run_reproducer


def check(cluster, has_trigger):
    link = ":id" if has_trigger else "notes.id"
    check_second_edit(cluster, f"{EDIT_SQL} NOT EXISTS (SELECT FROM versions AS v WHERE v.note_id = {link} AND v.revision > :seen);\n"
                               "INSERT INTO versions VALUES (:id, :seen + 1)")


run_reproducer(check)
