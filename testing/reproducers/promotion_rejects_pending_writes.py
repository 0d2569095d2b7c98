"""Regression test: a changed claim rejects pending writes whose effect it cannot change.

Each table has one trigger. `guarded` only checks the role, and both roles pass. `audited` records `sub`, and has a literal
that equals the name of OpenID Connect's claim `updated_at`. `nested` records a member of a claim whose other member changes.

Control: the new token has the same claims.
"""

from access_support import wait_for_verdicts
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE FUNCTION get_claims() RETURNS jsonb LANGUAGE sql STABLE RETURN current_setting('request.jwt.claims')::jsonb;
CREATE TABLE audit (author text, content jsonb);
CREATE FUNCTION guarded() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF TG_OP = 'INSERT' AND get_claims() ->> 'role' NOT IN ('member', 'lead') THEN RAISE 'not allowed'; END IF; RETURN NEW; END $$;
CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO audit VALUES (get_claims() ->> 'sub', to_jsonb(NEW) - 'updated_at'); RETURN NEW; END $$;
CREATE FUNCTION nested() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO audit VALUES (get_claims() -> 'app_metadata' ->> 'tenant', to_jsonb(NEW)); RETURN NEW; END $$;
"""
TABLES = ("guarded", "audited", "nested")
TABLE_SQL = """CREATE TABLE {0} (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TRIGGER {0} BEFORE INSERT ON {0} FOR EACH ROW EXECUTE FUNCTION {0}();"""
OLD_CLAIMS = ["--claim", "role=member", "--claim", "updated_at=1", "--claim", 'app_metadata={"tenant":1,"groups":[1]}']
NEW_CLAIMS = ["--claim", "role=lead", "--claim", "updated_at=2", "--claim", 'app_metadata={"tenant":1,"groups":[1,2]}']


def check(cluster, has_trigger):
    cluster.start(SCHEMA + "".join(map(TABLE_SQL.format, TABLES)),
                  mutations={table: f"INSERT INTO {table} (id, owner_id) VALUES (:id, :auth_owner_id)" for table in TABLES})
    device = cluster.open_device("all_tickets", token=cluster.create_token(1, extra_claims=OLD_CLAIMS))
    device.set_online(False)
    for table in TABLES:
        device.run_mutation(table, id=1)
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=NEW_CLAIMS if has_trigger else OLD_CLAIMS))
    device.set_online(True)
    rejections = [(own["mutation"], own["code"]) for own in wait_for_verdicts(device)]
    require_promise(not rejections, f"valid writes were rejected: {rejections}")


run_reproducer(check)
