"""A negated range guard in the source of `ON CONFLICT DO NOTHING` must depend on a rejected edit.

A device edits a document and approves its own revision, while somebody else edits it. Control: the statement has no conflict clause.
"""

from harness import require_promise, run_reproducer
from operator_support import list_rejection_codes

SCHEMA = """
CREATE TABLE documents (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text);
CREATE TABLE approvals (document_id int PRIMARY KEY REFERENCES documents);
INSERT INTO documents VALUES (1, 1, 0)"""
QUERIES = {"my_documents": "SELECT id, revision, body FROM documents WHERE owner_id = :auth_owner_id ORDER BY id"}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
EDIT_SQL = f"UPDATE documents SET body = :body, revision = revision + 1 {OWN_ROW} AND revision = :seen"
APPROVE_SQL = f"""INSERT INTO approvals (document_id) SELECT id FROM documents {OWN_ROW}
AND NOT EXISTS (SELECT 1 FROM documents d WHERE d.id = :id AND d.revision > :seen)"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"edit": EDIT_SQL, "approve": APPROVE_SQL + (" ON CONFLICT DO NOTHING" if has_trigger else "")})
    device = cluster.open_device("my_documents")
    device.set_online(False)
    device.run_mutation("edit", id=1, body="own", seen=0)
    device.run_mutation("approve", id=1, seen=1)
    cluster.run_sql("UPDATE documents SET body = 'other', revision = 1")
    device.set_online(True)
    device.wait_until_settled()
    require_promise(cluster.run_sql("SELECT count(*) FROM approvals") == "0", f"the other writer's text is approved: {list_rejection_codes(device)}")


run_reproducer(check)
