"""A join that 0.3.0 deployed is served until an upgrade's `access.conf` lacks its link, and again once it has the link.

Control: the file has the link from the start.
"""

import os

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
CREATE TABLE documents (id int PRIMARY KEY, author_id int NOT NULL, team_id int NOT NULL);
INSERT INTO members VALUES (1, 1);
INSERT INTO documents VALUES (1, 1, 1), (2, 2, 1), (3, 3, 2);
"""
OLD_QUERY = "SELECT id FROM documents WHERE team_id IN (SELECT team_id FROM members WHERE user_id = :auth_user_id) ORDER BY id"
NEW_QUERIES = {"my_documents": "SELECT id FROM documents WHERE author_id = :auth_user_id ORDER BY id"}
LINK = "link: members.team_id -> documents.team_id"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    application = cluster.write_application({"my_documents": OLD_QUERY}, {})
    run_command(os.environ["MUSTER_LAST_RELEASE"], "deploy", application, "--database-url", cluster.database.url)
    options = ["--catalog", cluster.export_catalog()]

    def upgrade_and_fetch(access):
        cluster.access = access
        assert not try_deployment(cluster, NEW_QUERIES, {}, "--keep-old")
        if not cluster.nodes:
            cluster.start_node()
        cluster.wait_for_nodes()
        return fetch_result(start_device(cluster, "user1", options, user_id=1), "my_documents")

    if has_trigger:
        result = upgrade_and_fetch("")
        require_promise(result["status"] == "error" and not result["rows"], f"the undeclared link is served: {result}")
        report = run_command("muster", "definitions", "--database-url", cluster.database.url)
        require_promise("suspended" in report, f"the suspension is not listed: {report}")
    result = upgrade_and_fetch(LINK)
    require_promise(result["rows"] == [{"id": 1}, {"id": 2}], f"the declared link is not served: {result}")


run_reproducer(check)
