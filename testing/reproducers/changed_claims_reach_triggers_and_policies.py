"""A pending write is rejected exactly if a changed claim would change what its triggers, defaults or policies do.

While the device is offline, its token gets another depot, role and session id. It writes before and after that change.
Control: only the session id, which no SQL reads, changes.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE FUNCTION get_claims() RETURNS jsonb LANGUAGE sql STABLE RETURN current_setting('request.jwt.claims')::jsonb;
CREATE TABLE charges (id int PRIMARY KEY, depot_id int NOT NULL);
CREATE TABLE audit (id int, subject text DEFAULT get_claims() ->> 'sub');
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, depot_id int);
CREATE TABLE charged (LIKE notes INCLUDING ALL);
CREATE TABLE stamped (LIKE notes INCLUDING ALL);
CREATE TABLE audited (LIKE notes INCLUDING ALL);
CREATE TABLE numbered (id serial PRIMARY KEY, owner_id int NOT NULL, number int,
                       depot_id int DEFAULT current_setting('request.jwt.claim.depot_id')::int);
CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO charges VALUES (NEW.id, (get_claims() ->> 'depot_id')::int); RETURN NULL; END $$;
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.depot_id := get_claims() ->> 'depot_id'; RETURN NEW; END $$;
CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO audit (id) VALUES (NEW.id + coalesce(NEW.depot_id, 0)); RETURN NULL; END $$;
CREATE FUNCTION require_role() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF get_claims() ->> 'role' NOT IN ('member', 'lead') THEN RAISE 'not allowed'; END IF; RETURN NEW; END $$;
CREATE TRIGGER stamp BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE TRIGGER record_audit AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION record_audit();
CREATE TRIGGER require_role BEFORE INSERT ON audited FOR EACH ROW EXECUTE FUNCTION require_role();
CREATE ROLE technician;
CREATE TABLE stock (id int PRIMARY KEY, depot_id int NOT NULL, count_id int);
INSERT INTO stock VALUES (1, 3), (2, 4);
GRANT ALL ON stock TO technician;
ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_depot ON stock TO technician USING (depot_id = (get_claims() ->> 'depot_id')::int);
"""
QUERIES = {"notes": "SELECT id FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    **{table: f"INSERT INTO {table} (id, owner_id) VALUES (:id, :auth_owner_id)" for table in ("notes", "charged", "stamped", "audited")},
    "numbered": "INSERT INTO numbered (number, owner_id) VALUES (:id, :auth_owner_id)",
    "stock": "-- policies of: technician\nUPDATE stock SET count_id = :id WHERE id > 0",
}


def check(cluster, has_trigger):
    def create_token(depot_id, role, session_id):
        claims = [f"depot_id={depot_id}", f"role={role}", f"session_id={session_id}"]
        return cluster.create_token(1, extra_claims=[word for claim in claims for word in ("--claim", claim)])

    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.run_sql("CREATE TRIGGER charge AFTER INSERT ON charged FOR EACH ROW EXECUTE FUNCTION charge()")
    device = cluster.open_device("notes", token=create_token(3, "member", 1))
    device.set_online(False)
    for name in MUTATIONS:
        device.run_mutation(name, id=1)
    device.send_request("set_token", token=create_token(4, "lead", 2) if has_trigger else create_token(3, "member", 2))
    for name in MUTATIONS:
        device.run_mutation(name, id=2)
    device.set_online(True)
    actual = [(own["mutation"], own["args"]["id"], own["code"]) for own in wait_for_verdicts(device)]
    expected = [(name, 1, "claims_changed") for name in ("charged", "stamped", "numbered", "stock") if has_trigger]
    require_promise(actual == expected, f"the rejections are {actual}; expected {expected}")
    charges = cluster.run_sql("SELECT string_agg(id || ':' || depot_id, ' ' ORDER BY id) FROM charges")
    require_promise(charges == ("2:4" if has_trigger else "1:3 2:3"), f"the charges are {charges}")


run_reproducer(check)
