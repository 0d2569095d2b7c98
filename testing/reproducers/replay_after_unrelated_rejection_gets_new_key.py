"""After one replay is `superseded`, a replayed insert for another row does not get its first key, and its confirmed edit is rejected.

Control: nobody changes site 1 after the restore.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """
CREATE TABLE sites (id serial PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL, UNIQUE (owner_id, code));
CREATE TABLE notes (id serial PRIMARY KEY, site_id int NOT NULL REFERENCES sites, owner_id int NOT NULL, body text);
INSERT INTO sites (owner_id, code) VALUES (1, 'a'), (1, 'b')"""
QUERIES = {"notes": "SELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "rename_site": "UPDATE sites SET code = :code WHERE id = :id AND owner_id = :auth_owner_id",
    "add_note": """INSERT INTO notes (site_id, owner_id, body)
        SELECT id, :auth_owner_id, 'new' FROM sites WHERE code = :code AND owner_id = :auth_owner_id""",
    "edit_note": "UPDATE notes SET body = :body WHERE id = :id AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    backup_directory = create_base_backup(cluster)
    for mutation, arguments in (("rename_site", {"id": 1, "code": "lost"}), ("add_note", {"code": "b"}),
                                ("edit_note", {"id": 1, "body": "edited"})):
        device.run_mutation(mutation, **arguments)
        device.wait_until_settled()
    device.assert_no_rejection()
    expected = cluster.run_sql("TABLE notes")
    restore_with_other_writer(cluster, backup_directory, device, f"UPDATE sites SET code = 'later' WHERE id = 1 AND {has_trigger}")
    rows = cluster.run_sql("TABLE notes")
    require_promise(rows == expected, f"the note is {rows!r}, expected {expected!r}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
