"""WR11: a write whose code reads no claim is applied after a new session id. It was on 0.4.0.

Its audit row has the key `md5(random()::text)::uuid`. muster.is_generated_difference (claims.sql) now accepts only a uuid with the version bits
of RFC 9562, and muster.list_plain_defaults covers no table that a trigger writes. docs/writes.md describes this. Control: the token is the same.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text);
INSERT INTO jobs VALUES (1, 1, 'open');
CREATE TABLE audit (id uuid PRIMARY KEY DEFAULT md5(random()::text)::uuid, status text);
CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit (status) VALUES (NEW.status); RETURN NEW; END $$;
CREATE TRIGGER record_audit AFTER UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION record_audit();
"""
QUERIES = {"jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_status": f"UPDATE jobs SET status = :status {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    device.run_mutation("set_status", id=1, status="done")
    if has_trigger:
        device.send_request("set_token", token=cluster.create_token(1, extra_claims=("--claim", "session_id=2")))
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == [], f"a write that reads no changed claim is rejected: {codes}")


run_reproducer(check, known_failure="is rejected")
