"""SQL1: a query that names a column `interval` without quotes is refused with an unrelated error. PostgreSQL accepts it.

The parser takes the next token for the value of an interval literal, and reports that the query has no FROM clause.

Control: the name is quoted.
"""

from database_support import require_settled, try_deploy
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE service_plans (id bigint PRIMARY KEY, owner_id int NOT NULL, interval text NOT NULL, note text);
CREATE INDEX ON service_plans (owner_id);
INSERT INTO service_plans VALUES (1, 1, 'monthly'), (2, 1, 'yearly');
"""
MUTATIONS = {"set_note": "UPDATE service_plans SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    column = "interval" if has_trigger else '"interval"'
    sql = f"SELECT id, {column} FROM service_plans WHERE owner_id = :auth_owner_id ORDER BY id"
    cluster.start_database(SCHEMA)
    cluster.run_sql(sql.replace(":auth_owner_id", "1"))
    refusal = try_deploy(cluster, {"my_plans": sql}, MUTATIONS)
    require_promise(not refusal, f"PostgreSQL runs the query, and muster deploy failed {refusal}")
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("my_plans")
    require_settled(device)


run_reproducer(check)
