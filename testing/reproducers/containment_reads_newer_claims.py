"""Regression test: a trigger that tests the claims with `@> jsonb_build_object(...)` uses those of the push.

Control: the trigger reads the claim with `->>`.
"""

from access_support import wait_for_verdicts
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE charges (site int);
CREATE FUNCTION charge_site() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO charges SELECT site FROM generate_series(3, 4) AS site WHERE current_setting('request.jwt.claims')::jsonb {test};
    RETURN NULL; END $$;
CREATE TRIGGER charge_site AFTER UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION charge_site();
"""


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + SCHEMA.format(test="@> jsonb_build_object('depot_id', site)" if has_trigger else "->> 'depot_id' = site::text"))
    device = cluster.open_device("next_tickets", token=cluster.create_token(1, extra_claims=["--claim", "depot_id=3"]))
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="closed")
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=["--claim", "depot_id=4"]))
    device.set_online(True)
    wait_for_verdicts(device)
    require_promise(cluster.run_sql("SELECT site FROM charges") != "4", "a write of depot 3 was charged to depot 4")


run_reproducer(check)
