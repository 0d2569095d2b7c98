"""A changed claim is noticed although no source text names its setting, and the rows that cascades and triggers change are compared.

`prices` has 12 MB, and its first row is the one that a trigger updates.
Control: only the session id changes, and every write is applied.
"""

from access_support import create_token, wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

# By table, what the trigger of an inserted row does.
ACTIONS = {
    "stored": "UPDATE stored SET depot_id = get_depot() WHERE id = NEW.id",
    "numbered": "INSERT INTO audit (content) VALUES (to_jsonb(get_depot() || '-' || nextval('numbers')))",
    "deleting": "DELETE FROM depots WHERE id = get_depot()",
    "priced": "UPDATE prices SET amount = get_depot() WHERE id = 1",
    "counted": "UPDATE prices SET amount = amount + 1 WHERE id = 2",
    "audited": "INSERT INTO audit (content) VALUES (to_jsonb(NEW) || jsonb_build_object('code', 'N-' || lpad(nextval('numbers')::text, 4, '0')))",
}
READERS = ["stored", "numbered", "deleting", "priced"]
SCHEMA = """
CREATE FUNCTION get_depot(OUT depot_id int) LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE 'SHOW request' || '.jwt.claim.depot_id' INTO depot_id; END $$;
CREATE SEQUENCE numbers;
CREATE TABLE audit (id serial, token uuid DEFAULT gen_random_uuid(), content jsonb, created_at timestamptz DEFAULT clock_timestamp());
CREATE TABLE depots AS SELECT generate_series(3, 4) AS id;
CREATE TABLE prices (id int PRIMARY KEY, amount int, padding text) WITH (fillfactor = 10);
INSERT INTO prices SELECT n, 0, repeat('x', 700) FROM generate_series(1, 1500) AS n;
CREATE TABLE lists (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, list_id int REFERENCES lists ON DELETE CASCADE);
INSERT INTO lists VALUES (1, 1), (2, 1);
INSERT INTO items SELECT n, 1 + n % 2 FROM generate_series(1, 6) AS n;
CREATE TABLE links (id serial PRIMARY KEY, owner_id int NOT NULL, number int, secret text DEFAULT md5(random()::text));
""" + "".join(f"""
CREATE TABLE {table} (id int PRIMARY KEY, owner_id int NOT NULL, depot_id int, number serial);
CREATE FUNCTION handle_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {action}; RETURN NULL; END $$;
CREATE TRIGGER handle AFTER INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION handle_{table}();
""" for table, action in ACTIONS.items())
MUTATIONS = {
    **{table: f"INSERT INTO {table} (id, owner_id) VALUES (:id, :auth_owner_id)" for table in ACTIONS},
    "delete_list": f"DELETE FROM lists {OWN_ROW}",
    "add_link": "INSERT INTO links (number, owner_id) VALUES (:id, :auth_owner_id)",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"lists": "SELECT id FROM lists WHERE owner_id = :auth_owner_id ORDER BY id"}, MUTATIONS)
    device = cluster.open_device("lists", token=create_token(cluster, "user1", owner_id=1, depot_id=3, session_id=1))
    device.set_online(False)
    for name in MUTATIONS:
        device.run_mutation(name, id=1)
    device.send_request("set_token", token=create_token(cluster, "user1", owner_id=1, depot_id=3 + has_trigger, session_id=2))
    device.set_online(True)
    actual = [(own["mutation"], own["code"]) for own in wait_for_verdicts(device)]
    expected = [(name, "claims_changed") for name in READERS if has_trigger]
    require_promise(actual == expected, f"the rejections are {actual}; expected {expected}")
    stored = cluster.run_sql("SELECT depot_id FROM stored")
    require_promise(stored == ("" if has_trigger else "3"), f"the stored depot is {stored!r}")


run_reproducer(check)
