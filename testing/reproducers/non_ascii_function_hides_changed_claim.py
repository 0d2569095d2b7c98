"""A write is `claims_changed` if its trigger reads a changed claim through a function with an unquoted non-ASCII name.

Control: the function's name is ASCII.
"""

from access_support import create_token, wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE part_usages (id bigint PRIMARY KEY, owner_id int NOT NULL, depot_id int);
CREATE FUNCTION {name}() RETURNS int LANGUAGE sql STABLE AS $$ SELECT (current_setting('request.jwt.claims')::json ->> 'depot_id')::int $$;
CREATE FUNCTION set_depot() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.depot_id := {name}(); RETURN new; END $$;
CREATE TRIGGER set_depot BEFORE INSERT ON part_usages FOR EACH ROW EXECUTE FUNCTION set_depot();
"""
QUERIES = {"usages": "SELECT id, depot_id FROM part_usages WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_part": "INSERT INTO part_usages (id, owner_id) VALUES (:id, :auth_owner_id)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(name="d\u00e9p\u00f4t_courant" if has_trigger else "depot_courant"), QUERIES, MUTATIONS)
    device = cluster.open_device("usages", token=create_token(cluster, "user1", owner_id=1, depot_id=3))
    device.set_online(False)
    device.run_mutation("log_part", id=1)
    device.send_request("set_token", token=create_token(cluster, "user1", owner_id=1, depot_id=4))
    device.set_online(True)
    wait_for_verdicts(device)
    require_promise(cluster.run_sql("SELECT depot_id FROM part_usages") != "4", "a part that was logged in depot 3 is charged to depot 4")


run_reproducer(check)
