"""P4: `IS NULL` and `IS NOT NULL` test each attribute of a composite value, whereas `count` and `coalesce` test the whole value.

A plan of 0.3.0 with such a test fails wherever it has it, and a derived query with one is refused.

Control: every attribute of every address has a value.
"""

import os

from database_support import require_settled, try_deploy
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TYPE address AS (street text, flat text);
CREATE DOMAIN postal_address AS address;
CREATE TABLE sites (id bigint PRIMARY KEY, owner_id int NOT NULL, address address, postal postal_address, host inet);
CREATE INDEX ON sites (owner_id);
INSERT INTO sites SELECT id, 1, value, value FROM (VALUES (1, ROW('Quay Road', '4')::address), (2, ROW('Mill Lane', {flat})::address), (3, NULL),
                                                          (4, ROW({flat}, {flat})::address)) AS rows (id, value);
"""
OWN_SITES = "FROM sites WHERE owner_id = :auth_owner_id"
CONDITIONS = ["address IS NOT NULL", "address IS NULL", "NOT address IS NULL", "NOT postal IS NOT NULL", "host IS NULL",
              "coalesce(address, postal) IS NOT NULL"]
QUERIES = {f"condition_{index}": f"SELECT id, {condition} AS value {OWN_SITES} AND ({condition} OR id = 2) ORDER BY id"
           for index, condition in enumerate(CONDITIONS)} | {
    "addressed": f"SELECT id {OWN_SITES} AND address IS NOT NULL ORDER BY id",
    "counts": f"SELECT count(address) AS present, count(*) FILTER (WHERE address IS NOT NULL) AS complete {OWN_SITES}",
    "totals": f"-- inputs: sites\nSELECT count(address) AS present, max(id) FILTER (WHERE address IS NOT NULL) AS last_id {OWN_SITES}",
}
RELEASED_QUERIES = {
    "addressed": QUERIES["addressed"],
    "selected": f"SELECT id, address IS NULL AS is_missing {OWN_SITES} ORDER BY id",
    "combined": f"SELECT id, coalesce(address, postal) IS NOT NULL AS is_complete {OWN_SITES} ORDER BY id",
    "filtered_count": f"SELECT count(*) FILTER (WHERE address IS NOT NULL) AS complete {OWN_SITES}",
    "text_form": f"SELECT id, address {OWN_SITES}",
    "last": f"-- inputs: sites\nSELECT (SELECT address {OWN_SITES} ORDER BY id DESC LIMIT 1) IS NULL AS is_missing",
}
DERIVED_QUERIES = {"parent": f"SELECT id, address {OWN_SITES}", "child": "SELECT id FROM parent WHERE address IS NULL"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(flat="NULL" if has_trigger else "'7'"))
    released_queries = RELEASED_QUERIES | {"condition_4": QUERIES["condition_4"], "child": "SELECT id FROM text_form WHERE address IS NULL"}
    run_command(os.environ["MUSTER_LAST_RELEASE"], "deploy", cluster.write_application(released_queries, {}), "--database-url", cluster.database.url)
    cluster.queries = released_queries
    cluster.start_node()
    device = cluster.open_device("condition_4")
    for name in RELEASED_QUERIES:
        device.subscribe(name)
    device.wait_for_commits()
    for name in RELEASED_QUERIES:
        require_promise("miscompiled IS NULL on" in device.last_results[name].get("message", ""), device.last_results[name])
    device.stop()

    refusal = try_deploy(cluster, DERIVED_QUERIES, {})
    require_promise("cannot test its attributes" in (refusal or ""), f"the derived form gives {refusal}")
    cluster.queries = QUERIES | {"last": RELEASED_QUERIES["last"]}
    run_command("muster", "deploy", cluster.write_application(cluster.queries, {}), "--database-url", cluster.database.url, "--retire-old")
    cluster.wait_for_nodes()
    device = cluster.open_device()
    for name in cluster.queries:
        device.subscribe(name)
    require_settled(device)


run_reproducer(check)
