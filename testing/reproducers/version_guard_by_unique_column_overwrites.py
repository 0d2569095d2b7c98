"""After a version guard by a UNIQUE column rejects one offline edit, the next edit must not overwrite the other writer's text.

Control: the guard selects the row by its primary key, and not by a UNIQUE column.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE documents (id bigint PRIMARY KEY, slug text NOT NULL UNIQUE, owner_id int NOT NULL,
                        revision int NOT NULL, body text NOT NULL);
CREATE INDEX ON documents (owner_id, id);
INSERT INTO documents VALUES (1, 'report', 1, 1, 'original');
"""
QUERIES = {"documents": "SELECT id, slug, revision, body FROM documents WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    column, value = ("slug", "report") if has_trigger else ("id", 1)
    cluster.start(SCHEMA, QUERIES, {
        "edit_document": "UPDATE documents SET body = :body, revision = :new_revision "
                         f"WHERE {column} = :key AND owner_id = :auth_owner_id AND revision = :revision"})
    device = cluster.open_device("documents")
    device.set_online(False)
    device.run_mutation("edit_document", key=value, body="first offline edit", revision=1, new_revision=2)
    device.run_mutation("edit_document", key=value, body="second offline edit", revision=2, new_revision=3)
    cluster.run_sql("UPDATE documents SET body = 'office edit', revision = 2")
    device.set_online(True)
    device.wait_until_settled()
    body = cluster.run_sql("SELECT body FROM documents")
    require_promise(body == "office edit", f"the body is {body!r}, and {len(device.get_rejections())} of 2 edits were rejected")


run_reproducer(check)
