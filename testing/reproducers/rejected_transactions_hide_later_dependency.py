"""The edit after a rejected one overwrites no other writer, also after two rejected transactions of 70 edits each. The guard reads a view.

Control: the transactions have 50 edits each.
"""

from harness import run_reproducer
from limits_finds_support import EDIT_NOTE_SQL, NOTE_QUERIES, NOTE_SCHEMA, edit_contested_note_twice

MUTATIONS = {
    "edit_note": f"-- access: public\n{EDIT_NOTE_SQL} id = :id AND EXISTS (SELECT FROM live_notes AS live WHERE live.id = :id AND live.revision = :revision)",
}


def check(cluster, has_trigger):
    cluster.start(NOTE_SCHEMA, NOTE_QUERIES, MUTATIONS)
    device = cluster.open_device("all_notes")
    device.set_online(False)
    for first_id in (1, 101):
        cluster.run_sql(f"UPDATE notes SET body = 'other writer', revision = 2 WHERE id = {first_id}")
        note_ids = range(first_id, first_id + (70 if has_trigger else 50))
        device.send_request("run_transaction", calls=[{"mutation": "edit_note", "args": {"id": note_id, "body": "bulk", "revision": 1}} for note_id in note_ids])
    edit_contested_note_twice(cluster, device, lambda note_id, body, revision: device.run_mutation("edit_note", id=note_id, body=body, revision=revision))


run_reproducer(check)
