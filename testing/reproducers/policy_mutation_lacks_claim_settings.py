"""A policy that reads `request.jwt.claim.NAME` works in a mutation as it does in a query.

Control: the policy reads the claim from request.jwt.claims.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE notes (id int PRIMARY KEY, author text NOT NULL, body text NOT NULL);
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_notes ON notes TO authenticated USING (author = {subject_sql});
GRANT SELECT, UPDATE ON notes TO authenticated;
INSERT INTO notes VALUES (1, 'user1', 'old'), (2, 'user2', 'old');
"""
QUERIES = {"my_notes": "-- policies of: authenticated\nSELECT id, body FROM notes ORDER BY id"}
MUTATIONS = {"edit_note": "-- policies of: authenticated\nUPDATE notes SET body = :body WHERE id = :id"}


def check(cluster, has_trigger):
    subject_sql = ("current_setting('request.jwt.claim.sub', true)" if has_trigger
                   else "current_setting('request.jwt.claims', true)::jsonb ->> 'sub'")
    cluster.start_database(SCHEMA.format(subject_sql=subject_sql))
    if refusal := try_deployment(cluster, QUERIES, MUTATIONS):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    device = start_device(cluster, "user1")
    assert fetch_result(device, "my_notes")["rows"] == [{"id": 1, "body": "old"}]
    rejection = apply_mutation(device, "edit_note", id=1, body="new")
    require_promise(not rejection, f"the edit of the user's own note is rejected as {rejection and rejection['code']}")


run_reproducer(check)
