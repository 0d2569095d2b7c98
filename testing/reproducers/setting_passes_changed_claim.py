"""A write is not stored with the pushing token's claim if one trigger passes that to another in a setting.

Control: the new token has the same depot.
"""

from access_support import wait_for_verdicts
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE charges (site text);
CREATE FUNCTION set_site() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM set_config('app.site', current_setting('request.jwt.claim.depot_id'), true); RETURN NEW; END $$;
CREATE FUNCTION charge_site() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO charges VALUES (current_setting('app.site')); RETURN NULL; END $$;
CREATE TRIGGER set_site BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION set_site();
CREATE TRIGGER charge_site AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION charge_site();
"""
MUTATIONS = {
    "close_ticket": "UPDATE tickets SET title = 'closed' WHERE id = :id AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, mutations=MUTATIONS)
    device = cluster.open_device("all_tickets", token=cluster.create_token(1, extra_claims=["--claim", "depot_id=3"]))
    device.set_online(False)
    for name in MUTATIONS:
        device.run_mutation(name, id=1)
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=["--claim", f"depot_id={4 if has_trigger else 3}"]))
    device.set_online(True)
    wait_for_verdicts(device)
    values = cluster.run_sql("SELECT site FROM charges").split()
    require_promise(all(value[0] == "3" for value in values), f"writes of depot 3 stored {values}")


run_reproducer(check)
