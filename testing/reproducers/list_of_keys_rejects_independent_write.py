"""A list of keys proves which rows a write has, so its rejection rejects a later edit only if that has one of them.

Control: each list is a single key.
"""

from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL DEFAULT '', revision int NOT NULL DEFAULT 1);
INSERT INTO notes SELECT n, 1 FROM generate_series(1, 9) n
"""
QUERIES = {"notes": "SELECT id, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
UPDATE = "UPDATE notes SET body = :body, revision = revision + 1"
MUTATIONS = {
    "edit_note": f"{UPDATE} {OWN_ROW} AND revision = :revision",
    "edit_notes": f"-- rows: all\n{UPDATE} WHERE id = ANY (:ids) AND owner_id = :auth_owner_id AND revision = :revision",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    problems = []
    for first_id, forms in ((1, ("edit_notes", "edit_note")), (3, ("edit_note", "edit_notes"))):
        device.set_online(False)
        for note_id, form in enumerate(forms, first_id):
            if has_trigger and form == "edit_notes":
                device.run_mutation(form, ids=[note_id], body="mine", revision=1)
            else:
                device.run_mutation("edit_note", id=note_id, body="mine", revision=1)
        cluster.run_sql(f"UPDATE notes SET body = 'office', revision = 2 WHERE id = {first_id}")
        device.set_online(True)
        device.wait_until_settled()
        if cluster.run_sql(f"SELECT body FROM notes WHERE id = {first_id + 1}") != "mine":
            problems.append(f"{forms[1]} of note {first_id + 1} after {forms[0]} of note {first_id}: {device.get_rejections()[-1]['code']}")
    for first_id, second_form in ((5, "edit_note"), (7, "edit_notes")) if has_trigger else ():
        device.set_online(False)
        device.run_mutation("edit_notes", ids=[first_id + 1, first_id], body="first", revision=1)
        device.run_mutation(second_form, body="second", revision=2, **({"id": first_id} if second_form == "edit_note" else {"ids": [first_id]}))
        cluster.run_sql(f"UPDATE notes SET body = 'office', revision = 2 WHERE id = {first_id}")
        device.set_online(True)
        device.wait_until_settled()
        if cluster.run_sql(f"SELECT body FROM notes WHERE id = {first_id}") != "office":
            problems.append(f"{second_form} of a listed note overwrites the office's text")
    require_promise(not problems, problems)


run_reproducer(check)
