"""Regression test: a write is `claims_changed` if the default of its function's parameter reads a changed claim.

Control: the function's body reads the claim.
"""

from access_support import create_token, wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE part_usages (id int PRIMARY KEY, owner_id int NOT NULL, depot_id int);
CREATE FUNCTION get_depot() RETURNS int LANGUAGE sql STABLE AS $$ SELECT (current_setting('request.jwt.claims')::json ->> 'depot_id')::int $$;
CREATE FUNCTION log_part(owner int, usage int, depot int DEFAULT {}) RETURNS void LANGUAGE sql AS
$$ INSERT INTO part_usages VALUES (usage, owner, {}) $$;
"""
QUERIES = {"usages": "SELECT id, depot_id FROM part_usages WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    schema = SCHEMA.format("get_depot()", "depot") if has_trigger else SCHEMA.format("NULL", "coalesce(depot, get_depot())")
    cluster.start(schema, QUERIES, {"log_part": "SELECT log_part(:auth_owner_id, :id)"})
    device = cluster.open_device("usages", token=create_token(cluster, "user1", owner_id=1, depot_id=3))
    device.set_online(False)
    device.run_mutation("log_part", id=1)
    device.send_request("set_token", token=create_token(cluster, "user1", owner_id=1, depot_id=4))
    device.set_online(True)
    wait_for_verdicts(device)
    require_promise(cluster.run_sql("SELECT depot_id FROM part_usages") != "4", "a part that was logged in depot 3 is charged to depot 4")


run_reproducer(check)
