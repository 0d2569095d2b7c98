"""Regression test: if a node migrates a database of 5416902, a statement with `-- rows: any` that finds no row rejects no write.

One statement has a version guard, one runs dynamically for its time literal, and the deployment renames the third.
Control: the deployment comes first.
"""

import os

from access_support import try_deployment, wait_for_verdicts
from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, slug text NOT NULL UNIQUE DEFERRABLE, revision int NOT NULL, seen_at timestamptz);
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL)"""
QUERIES = {"visits": "SELECT id FROM visits WHERE owner_id = :auth_owner_id"}
MUTATION = """-- rows: any
UPDATE notes SET {} WHERE slug = :slug AND revision = :revision AND owner_id = :auth_owner_id;
INSERT INTO visits (id, owner_id) VALUES (:id, :auth_owner_id)"""
MUTATIONS = {"versioned": MUTATION.format("revision = revision + 1"), "dynamic": MUTATION.format("seen_at = 'now'::text::timestamptz"),
             "old_name": MUTATION.format("seen_at = NULL")}


def check(cluster, has_trigger):
    def deploy():
        refusal = try_deployment(cluster, QUERIES, {name.replace("old", "new"): sql for name, sql in MUTATIONS.items()}, "--keep-old")
        assert not refusal, refusal

    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    if not has_trigger:
        deploy()
    cluster.start_node()
    devices = [cluster.open_device("visits", owner_id=owner_id, options=("--catalog", catalog_path)) for owner_id in (1, 2, 3)]
    for device, name in zip(devices, MUTATIONS):
        device.run_mutation(name, slug="missing", revision=1, id=device.owner_id)
        wait_until(lambda: "run muster deploy" in str((status := device.get_status())["blocked_write"]) or not status["pending_write_count"],
                   device.get_status)
    deploy()
    rejected = [own["mutation"] for device in devices for own in wait_for_verdicts(device)]
    require_promise(not rejected and cluster.run_sql("SELECT count(*) FROM visits") == "3", f"valid writes are rejected: {rejected}")


run_reproducer(check)
