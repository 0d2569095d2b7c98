"""The edit after a rejected one overwrites no other writer, if a trigger compares a version that is also part of another table's key.

Control: the mutation deletes no draft, and the table has no foreign key.
"""

from database_support import try_deploy
from harness import require_promise, run_reproducer

NAMES = ("deletes_draft", "has_foreign_key")
SHARED_SQL = """
CREATE TABLE drafts (note_id bigint, revision int, owner_id int NOT NULL, PRIMARY KEY (note_id, revision));
CREATE TABLE revisions (note_id bigint, revision int, PRIMARY KEY (note_id, revision));
INSERT INTO revisions VALUES (1, 1), (2, 1);
CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.base_revision <> OLD.revision THEN RAISE 'somebody else has edited the note'; END IF;
    INSERT INTO revisions VALUES (NEW.id, NEW.revision);
    RETURN NEW;
END $$;
"""
TABLE_SQL = """CREATE TABLE {0} (id bigint PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, base_revision int, body text NOT NULL);
INSERT INTO {0} (id, owner_id, body) VALUES ({1}, 1, 'original');
CREATE TRIGGER check_revision BEFORE UPDATE ON {0} FOR EACH ROW EXECUTE FUNCTION check_revision();
"""
FOREIGN_KEY_SQL = "ALTER TABLE has_foreign_key ADD FOREIGN KEY (id, base_revision) REFERENCES revisions"
EDIT_SQL = """-- access: public
UPDATE {} SET body = :body, revision = revision + 1, base_revision = :seen WHERE id = :id AND owner_id = :auth_owner_id"""
DELETE_SQL = ";\n-- rows: any\nDELETE FROM drafts WHERE note_id = :id AND revision = :seen AND owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    tables_sql = "".join(TABLE_SQL.format(name, note_id) for note_id, name in enumerate(NAMES, 1))
    cluster.start_database(SHARED_SQL + tables_sql + (FOREIGN_KEY_SQL if has_trigger else ""))
    queries = {name: f"SELECT id, revision, body FROM {name} WHERE owner_id = :auth_owner_id ORDER BY id" for name in NAMES}
    mutations = {f"edit_{name}": EDIT_SQL.format(name) for name in NAMES}
    mutations["edit_deletes_draft"] += DELETE_SQL if has_trigger else ""
    if refusal := try_deploy(cluster, queries, mutations):
        return refusal
    cluster.start_node()
    failed_names = []
    for note_id, name in enumerate(NAMES, 1):
        device = cluster.open_device(name)
        device.set_online(False)
        cluster.run_sql(f"UPDATE {name} SET body = 'other writer', revision = 2, base_revision = 1")
        for body in ("first edit", "second edit"):
            device.run_mutation(f"edit_{name}", id=note_id, body=body, seen=device.get_rows(name)[0]["revision"])
        device.set_online(True)
        device.wait_until_settled()
        assert device.get_rejections()[0]["args"]["body"] == "first edit"
        if device.get_rows(name)[0]["body"] != "other writer":
            failed_names.append(name)
    require_promise(not failed_names, f"the first edit was rejected and the second overwrote the other writer, with {failed_names}")


run_reproducer(check)
