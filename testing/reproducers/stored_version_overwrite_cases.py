"""The edit after a rejected one overwrites no other writer, if its guard reads the expected revision from a row that it has inserted.

Control: the guard compares the argument.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_cases

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text);
CREATE TABLE edits (id int PRIMARY KEY, owner_id int NOT NULL, seen int, body text);
INSERT INTO notes VALUES (1, 1, 1, 'first');
"""
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id"}
EDIT_SQL = """INSERT INTO edits (id, owner_id, seen, body) VALUES (:edit_id, :auth_owner_id, :seen, :body);
UPDATE notes SET body = edits.body, revision = revision + 1 FROM edits
WHERE notes.id = :id AND notes.owner_id = :auth_owner_id AND edits.id = :edit_id AND edits.owner_id = :auth_owner_id AND revision = """


def check_edits(cluster, mutations, edit):
    cluster.start(SCHEMA, QUERIES, mutations)
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2")
    for seen in (1, 2):
        edit(device, seen)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(cluster.run_sql("SELECT body FROM notes") == "office", f"the office's text is overwritten; the rejections are {codes}")


def one_mutation_stores_and_compares(cluster, has_trigger):
    mutations = {"edit_note": EDIT_SQL + ("edits.seen" if has_trigger else ":seen")}
    check_edits(cluster, mutations, lambda device, seen: device.run_mutation("edit_note", id=1, edit_id=seen, seen=seen, body="device"))


def later_write_compares_an_order(cluster, has_trigger):
    insert, update = EDIT_SQL.removesuffix("= ").split(";")
    mutations = {"add_edit": insert, "apply_edit": update + ("<= edits.seen" if has_trigger else "<= :seen")}

    def edit(device, seen):
        device.run_mutation("add_edit", edit_id=seen, seen=seen, body="device")
        device.run_mutation("apply_edit", id=1, edit_id=seen, **({} if has_trigger else {"seen": seen}))

    check_edits(cluster, mutations, edit)


run_cases(one_mutation_stores_and_compares, later_write_compares_an_order)
