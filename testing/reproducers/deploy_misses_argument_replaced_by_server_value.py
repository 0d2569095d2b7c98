"""Regression test: a deployment asks for a decision if the server now computes a value that was an argument, and `--retire-old` ends the old version.

Control: the new versions assign a constant.
"""

from access_support import apply_mutation, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE shifts (id int PRIMARY KEY, owner_id int NOT NULL, at timestamptz); INSERT INTO shifts VALUES (1, 1)"
QUERIES = {"my_shifts": "SELECT id, at FROM shifts WHERE owner_id = :auth_owner_id ORDER BY id"}
UPDATE_SQL = "UPDATE shifts SET at = {} WHERE id = :id AND owner_id = :auth_owner_id"
INSERT_SQL = "INSERT INTO shifts (id, owner_id, at) VALUES (:id, :auth_owner_id, {})"
UPSERT_SQL = INSERT_SQL + " ON CONFLICT (id) DO UPDATE SET at = {} WHERE shifts.owner_id = :auth_owner_id"
# The old version, and the new one with a placeholder for its value.
CASES = {
    "by_update": (UPDATE_SQL.format(":at"), UPDATE_SQL),
    "by_function": (UPDATE_SQL.format("least(:at, clock_timestamp())"), UPDATE_SQL),
    "by_insert": (INSERT_SQL.format(":at"), INSERT_SQL),
    "by_conflict": (UPSERT_SQL.format(":at", "excluded.at"), UPSERT_SQL.format(":at", "{}")),
    "by_excluded": (UPSERT_SQL.format(":at", "least(excluded.at, shifts.at)"), UPSERT_SQL.format("{}", "least(excluded.at, shifts.at)")),
}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {name: sql for name, (sql, _) in CASES.items()})
    catalog_path = cluster.export_catalog()
    mutations = {name: sql.format("now()" if has_trigger else "NULL") for name, (_, sql) in CASES.items()}
    refusal = try_deployment(cluster, QUERIES, mutations) or ""
    names = [name for name in CASES if f"{name}:" not in refusal]
    require_promise(not names, f"the deployment asks for no decision on {names}")
    assert not try_deployment(cluster, QUERIES, mutations, "--retire-old")
    cluster.start_node()
    device = cluster.open_device("my_shifts", options=("--catalog", catalog_path))
    rejection = apply_mutation(device, "by_update", id=1, at="2020-01-01T00:00:00Z")
    require_promise(rejection and rejection["code"] == "definition_retired", f"the old version's verdict is {rejection}")


run_reproducer(check)
