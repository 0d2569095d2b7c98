"""Regression test: after the upgrade, a pending write is rejected for finding no row, although both versions of its mutation have `-- rows: any`.

The newer version names the row by its primary key, or has gained a statement. Control: it is unchanged.
"""

import os

from access_support import try_deployment, wait_for_verdicts
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE drafts (id int PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL, code text UNIQUE);
CREATE UNIQUE INDEX ON drafts (owner_id, lower(name));
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL)"""
QUERIES = {"notes": "SELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
DELETE_SQL = "-- rows: any\nDELETE FROM drafts WHERE owner_id = :auth_owner_id AND"
INSERT_SQL = "INSERT INTO notes (id, owner_id, body) VALUES (:id, :auth_owner_id, :body)"
OLD_MUTATIONS = {"publish": f"{INSERT_SQL};\n{DELETE_SQL} lower(name) = lower(:name)",
                 "drop_draft": f"{DELETE_SQL} (id = :id OR code = :code)"}
NEW_MUTATIONS = {"publish": f"{INSERT_SQL};\n{DELETE_SQL} id = :draft_id",
                 "drop_draft": f"{OLD_MUTATIONS['drop_draft']};\n{INSERT_SQL}"}


def check(cluster, has_trigger):
    def deploy_with_release(mutations):
        directory = cluster.write_application(QUERIES, mutations)
        run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url, "--keep-old")

    cluster.start_database(SCHEMA)
    deploy_with_release(OLD_MUTATIONS)
    catalog_path = cluster.export_catalog()
    mutations = NEW_MUTATIONS if has_trigger else OLD_MUTATIONS
    deploy_with_release(mutations)
    assert not try_deployment(cluster, QUERIES, mutations, "--keep-old")
    cluster.start_node()
    device = cluster.open_device("notes", options=("--catalog", catalog_path))
    device.run_mutation("publish", id=1, body="valid", name="no draft")
    device.run_mutation("drop_draft", id=2, code="no draft")
    codes = [(own["mutation"], own["code"]) for own in wait_for_verdicts(device)]
    require_promise(not codes, f"valid writes are rejected: {codes}")


run_reproducer(check)
