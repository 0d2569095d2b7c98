"""Regression test: a write is stored with the pushing token's claim if the claim is combined with a sequence.

Control: the new token has the same depot.
"""

from access_support import wait_for_verdicts
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE SEQUENCE invoice_numbers;
CREATE TABLE invoices (id int PRIMARY KEY, owner_id int NOT NULL, number text);
CREATE TABLE depots (id int PRIMARY KEY, prefix text);
INSERT INTO depots VALUES (3, '3-'), (4, '4-');
CREATE FUNCTION create_number() RETURNS text LANGUAGE sql RETURN current_setting('request.jwt.claim.depot_id') || gen_random_uuid();
CREATE TABLE receipts (id int PRIMARY KEY, owner_id int NOT NULL, number text DEFAULT create_number());
CREATE TABLE quotes (LIKE invoices INCLUDING ALL);
CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT create_number() INTO NEW.number; RETURN NEW; END $$;
CREATE TRIGGER set_number BEFORE INSERT ON quotes FOR EACH ROW EXECUTE FUNCTION set_number();
CREATE TABLE visits (id serial PRIMARY KEY, owner_id int NOT NULL, token uuid);
"""
MUTATIONS = {
    "create_invoice": "INSERT INTO invoices VALUES (:id, :auth_owner_id, CAST(:auth_depot_id AS int) || '-' || nextval('invoice_numbers'))",
    "create_from_depot": "INSERT INTO invoices SELECT :id::int + 1, :auth_owner_id, prefix || nextval('invoice_numbers') "
                         "FROM depots WHERE id = :auth_depot_id",
    "create_receipt": "INSERT INTO receipts (id, owner_id) VALUES (:id, :auth_owner_id)",
    "create_quote": "INSERT INTO quotes (id, owner_id) VALUES (:id, :auth_owner_id)",
    "create_visit": "INSERT INTO visits (owner_id, token) SELECT :auth_owner_id, gen_random_uuid() WHERE :auth_depot_id::int > :id::int",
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
    values = cluster.run_sql("SELECT number FROM (TABLE invoices UNION TABLE receipts UNION TABLE quotes) AS documents").split()
    require_promise(all(value[0] == "3" for value in values), f"writes of depot 3 stored {values}")
    require_promise(cluster.run_sql("SELECT count(*) FROM visits") == "1", "a write whose values do not have the claim was rejected")
    require_promise(has_trigger or len(values) == 4, f"valid writes were rejected: {device.get_rejections()}")


run_reproducer(check)
