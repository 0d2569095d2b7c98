"""The script of `muster grants` runs after a catalog is retired and its table is dropped.

Control: the old table is not dropped.
"""

import json

from harness import require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE ROLE muster_node LOGIN;
CREATE TABLE comments (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL);
"""


def create_queries(table):
    return {f"my_{table}": f"SELECT id FROM {table} WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(create_queries("comments"), {})
    catalog_id = json.loads(run_muster(cluster, "definitions", "--json"))[0]["id"]
    mutations = {"create_note": "INSERT INTO notes (id, owner_id) VALUES (:id, :auth_owner_id)"}
    run_muster(cluster, "deploy", cluster.write_application(create_queries("notes"), mutations), "--keep-old")
    run_muster(cluster, "retire", catalog_id, "--unused-days", 0)
    if has_trigger:
        cluster.run_sql("DROP TABLE comments")
    script = run_muster(cluster, "grants", "--role", "muster_node")
    try:
        cluster.run_sql(script)
    except AssertionError as error:
        is_granted = cluster.run_sql("SELECT has_table_privilege('muster_node', 'notes', 'INSERT')")
        require_promise(False, f"{error}; INSERT on notes is granted: {is_granted}")


run_reproducer(check)
