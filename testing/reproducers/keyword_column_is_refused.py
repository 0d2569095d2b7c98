"""SQL1: a query that names a column `interval` or `top` without quotes is refused with an unrelated error. PostgreSQL accepts it.

The parser takes the next token for the value of an interval literal, and reports that the query has no FROM clause.

Control: the names are quoted.
"""

from database_support import require_settled, try_deploy
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE service_plans (id bigint PRIMARY KEY, owner_id int NOT NULL, interval text NOT NULL, note text, top int);
CREATE INDEX ON service_plans (owner_id);
INSERT INTO service_plans VALUES (1, 1, 'monthly'), (2, 1, 'yearly');
"""
MUTATIONS = {"set_note": "UPDATE service_plans SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    columns = "top, interval" if has_trigger else '"top", "interval"'
    sql = f"SELECT {columns}, id FROM service_plans WHERE owner_id = :auth_owner_id ORDER BY id"
    cluster.start_database(SCHEMA)
    cluster.run_sql(sql.replace(":auth_owner_id", "1"))
    refusal = try_deploy(cluster, {"my_plans": sql}, MUTATIONS)
    require_promise(not refusal, f"PostgreSQL runs the query, and muster deploy failed {refusal}")
    require_promise("re-executed" not in run_command("muster", "check", cluster.directory / "app", "--database-url", cluster.database.url, "--explain"),
                    "a node does not maintain the query")
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("my_plans")
    require_settled(device)


run_reproducer(check)
