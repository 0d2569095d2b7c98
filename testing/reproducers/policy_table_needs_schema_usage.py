"""A `-- policies of:` query must not need USAGE on the schema of a table that only a policy reads, since PostgreSQL needs none.

Control: the role has USAGE on that schema.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE SCHEMA private;
CREATE TABLE teams (id int PRIMARY KEY);
CREATE TABLE private.memberships (subject text, team_id int REFERENCES teams, PRIMARY KEY (subject, team_id));
CREATE TABLE documents (id int PRIMARY KEY, team_id int NOT NULL REFERENCES teams, title text NOT NULL);
INSERT INTO teams VALUES (1), (2);
INSERT INTO private.memberships VALUES ('user1', 1);
INSERT INTO documents VALUES (1, 1, 'first'), (2, 2, 'second');
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY team_rows ON documents TO authenticated
USING (team_id IN (SELECT team_id FROM private.memberships WHERE subject = current_setting('request.jwt.claim.sub')));
GRANT SELECT ON documents, private.memberships TO authenticated;
"""
QUERY = "SELECT id, title FROM documents ORDER BY id"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + ("" if has_trigger else "GRANT USAGE ON SCHEMA private TO authenticated"))
    assert cluster.run_sql(f"SET ROLE authenticated; SET request.jwt.claim.sub = user1; {QUERY}") == "1|first"
    refusal = try_deployment(cluster, {"my_documents": f"-- policies of: authenticated\n{QUERY}"}, {})
    cause = (refusal or "").partition("error: ")[2].partition("\n")[0]
    require_promise(not refusal, f"PostgreSQL runs the query for the role, and muster deploy refuses it: {cause}")
    cluster.start_node()
    result = fetch_result(start_device(cluster, "user1"), "my_documents")
    require_promise(result["rows"] == [{"id": 1, "title": "first"}], f"PostgreSQL runs the query for the role, and a device has {result}")


run_reproducer(check)
