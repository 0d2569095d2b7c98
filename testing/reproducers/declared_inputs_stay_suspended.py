"""A query that 5416902 deployed with `-- inputs:` must work in installed applications once it is deployed again, unchanged.

Control: the later operand of `coalesce` multiplies instead of dividing.
"""

import os

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL, budget int NOT NULL, month_count int NOT NULL);
CREATE TABLE payments (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL);
INSERT INTO projects VALUES (1, 1, 100, 2);
"""
QUERY = """-- inputs: projects, payments
SELECT p.id, coalesce((SELECT sum(amount) FROM payments WHERE project_id = p.id), p.budget {operator} p.month_count) AS amount
FROM projects p WHERE p.owner_id = :auth_owner_id"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    queries = {"project_amounts": QUERY.format(operator="/" if has_trigger else "*")}
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(queries, {}), "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    refusal = try_deployment(cluster, queries, {}, "--keep-old")
    assert not refusal, refusal
    cluster.start_node()
    result = fetch_result(start_device(cluster, "user1", ("--catalog", catalog_path), owner_id=1), "project_amounts")
    require_promise(result["status"] == "current", f"muster check and muster deploy succeed, and {result.get('message')}")


run_reproducer(check)
