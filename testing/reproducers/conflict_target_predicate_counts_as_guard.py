"""The WHERE of a conflict target only selects an index, so it must not count as a guard of the existing row.

Control: the same condition is the WHERE of DO UPDATE.
"""

from access_support import apply_mutation, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, tenant_id int NOT NULL, body text NOT NULL);
INSERT INTO notes VALUES (1, 1, 'text of tenant 1'), (2, 2, 'text of tenant 2');
"""
QUERIES = {"my_notes": "SELECT id, body FROM notes WHERE tenant_id = :auth_tenant_id ORDER BY id"}
INSERT = "INSERT INTO notes (id, tenant_id, body) VALUES (:id, :auth_tenant_id, :body) ON CONFLICT (id)"
GUARD = "WHERE notes.tenant_id = :auth_tenant_id"
UPDATE = "DO UPDATE SET body = excluded.body"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    sql = f"{INSERT} {GUARD} {UPDATE}" if has_trigger else f"{INSERT} {UPDATE} {GUARD}"
    if refusal := try_deployment(cluster, QUERIES, {"save_note": sql}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    apply_mutation(start_device(cluster, "user1", tenant_id=1), "save_note", id=2, body="written by tenant 1")
    body = cluster.run_sql("SELECT body FROM notes WHERE tenant_id = 2")
    require_promise(body == "text of tenant 2", f"the note of tenant 2 has the body {body!r}")


run_reproducer(check)
