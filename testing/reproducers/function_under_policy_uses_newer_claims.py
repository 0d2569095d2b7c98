"""Regression test: a function that runs under a policy changes the rows of the pushing token's claims, and not those of the write's.

A part that is taken in depot 3 is charged to depot 4.

Control: the mutation has the function's statement itself, and is rejected as `claims_changed`.
"""

from access_support import wait_for_verdicts
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE FUNCTION get_claims() RETURNS jsonb LANGUAGE sql STABLE RETURN current_setting('request.jwt.claims')::jsonb;
CREATE ROLE technician;
CREATE TABLE stock (depot_id int, part_id int, quantity int, PRIMARY KEY (depot_id, part_id));
INSERT INTO stock VALUES (3, 1, 10), (4, 1, 10);
GRANT ALL ON stock TO technician;
ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_depot ON stock TO technician USING (depot_id = (get_claims() ->> 'depot_id')::int);
CREATE FUNCTION take_part(taken_id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE stock SET quantity = quantity - 1 WHERE part_id = taken_id; END $$;
"""


def check(cluster, has_trigger):
    sql = "SELECT take_part(:part_id)" if has_trigger else "UPDATE stock SET quantity = quantity - 1 WHERE part_id = :part_id"
    cluster.start(SCHEMA, mutations={"take_part": "-- policies of: technician\n" + sql})
    device = cluster.open_device("all_tickets", token=cluster.create_token(1, extra_claims=["--claim", "depot_id=3"]))
    device.set_online(False)
    device.run_mutation("take_part", part_id=1)
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=["--claim", "depot_id=4"]))
    device.set_online(True)
    wait_for_verdicts(device)
    quantity = cluster.run_sql("SELECT quantity FROM stock WHERE depot_id = 4")
    require_promise(quantity == "10", f"the write of depot 3 changed the stock of depot 4 to {quantity}")


run_reproducer(check)
