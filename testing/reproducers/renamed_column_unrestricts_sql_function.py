"""DDL-1, QU12 and ACC-1: a SQL function with a text body restricts a re-executed query, and a migration renames a column so that a name in
that body means an outer table's column. The device gets no other tenant's row.

Control: the function has BEGIN ATOMIC, whose names are resolved once.
"""

import subprocess

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

BODY = """SELECT d.id, d.title FROM documents d
    WHERE EXISTS (SELECT FROM members WHERE team_id = d.team_id AND user_id = viewer_id)"""
SCHEMA = """
CREATE TABLE teams (id int PRIMARY KEY);
CREATE TABLE members (team_id int REFERENCES teams, user_id int, PRIMARY KEY (user_id, team_id));
CREATE TABLE documents (id int PRIMARY KEY, team_id int NOT NULL REFERENCES teams, title text NOT NULL);
INSERT INTO teams VALUES (1), (2);
INSERT INTO members VALUES (1, 1), (2, 2);
INSERT INTO documents VALUES (1, 1, 'own'), (2, 2, 'secret');
CREATE FUNCTION list_documents(viewer_id int) RETURNS TABLE (id int, title text) STABLE LANGUAGE sql {body};
"""
MIGRATION = "ALTER TABLE members RENAME COLUMN team_id TO workspace_id;"


def check(cluster, has_trigger):
    cluster.access = "link: teams.id -> documents.team_id"
    cluster.start_database(SCHEMA.format(body=f"AS $$ {BODY} $$" if has_trigger else f"BEGIN ATOMIC {BODY}; END"))
    if refusal := try_deployment(cluster, {"documents": "SELECT id, title FROM list_documents(:auth_owner_id) ORDER BY id"}, {}):
        assert has_trigger, refusal
        return "(refused)"
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    assert fetch_result(device, "documents")["rows"] == [{"id": 1, "title": "own"}], device.last_results
    path = cluster.directory / "migration.sql"
    path.write_text(MIGRATION)
    command = ["muster", "check", cluster.directory / "app", "--migration", path, "--database-url", cluster.database.url]
    exit_code = subprocess.run(command, capture_output=True, check=False).returncode
    cluster.run_sql(MIGRATION + "UPDATE documents SET title = 'own, edited' WHERE id = 1;")
    cluster.wait_for_nodes()
    device.wait_for_commits()
    result = device.last_results["documents"]
    require_promise("secret" not in str(device.events), f"after the migration, for which muster check --migration exits with {exit_code}, "
                                                        f"the device of user 1 shows {result['rows']} as {result['status']}")


run_reproducer(check)
