"""Regression test: a mutation that 5416902 applied must work again in every installed application once it is deployed with `-- rows: any`.

The upgrade with `--keep-old` makes its DELETE require a row, and no command says so. The operator then adds the annotation.
Control: the first deployment of the new release has the annotation.
"""

import os

from access_support import apply_mutation, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, is_draft boolean NOT NULL DEFAULT true, source text);
CREATE UNIQUE INDEX ON orders (owner_id) WHERE is_draft"""
QUERIES = {"my_orders": "SELECT id FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
DELETE_SQL = "DELETE FROM orders WHERE owner_id = :auth_owner_id AND is_draft;\n"
VERSIONS = [DELETE_SQL + "INSERT INTO orders (id, owner_id) VALUES (:id, :auth_owner_id)",
            DELETE_SQL + "INSERT INTO orders (id, owner_id, source) VALUES (:id, :auth_owner_id, 'tablet')"]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    catalog_paths = []
    for sql in VERSIONS:
        directory = cluster.write_application(QUERIES, {"replace_draft": sql})
        run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--keep-old", "--database-url", cluster.database.url)
        catalog_paths.append(cluster.export_catalog())
    for annotation in ([""] if has_trigger else []) + ["-- rows: any\n"]:
        refusal = try_deployment(cluster, QUERIES, {"replace_draft": annotation + VERSIONS[1]}, "--keep-old")
        assert not (refusal and annotation), refusal
    cluster.start_node()
    device = cluster.open_device("my_orders", options=("--catalog", catalog_paths[0]))
    rejection = apply_mutation(device, "replace_draft", id=1)
    require_promise(not rejection, f"the kept version is rejected despite the annotation: {rejection}")


run_reproducer(check)
