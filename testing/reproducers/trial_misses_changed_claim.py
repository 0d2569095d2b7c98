"""A write is stored with the pushing token's claim if the claim is combined with a sequence.

Control: the new token has the same depot.
"""

from access_support import wait_for_verdicts
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE SEQUENCE invoice_numbers;
CREATE TABLE invoices (id int PRIMARY KEY, owner_id int NOT NULL, number text);
"""
MUTATIONS = {
    "create_invoice": "INSERT INTO invoices VALUES (:id, :auth_owner_id, CAST(:auth_depot_id AS int) || '-' || nextval('invoice_numbers'))",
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
    values = cluster.run_sql("SELECT number FROM invoices").split()
    require_promise(all(value[0] == "3" for value in values), f"writes of depot 3 stored {values}")


run_reproducer(check, known_failure="writes of depot 3 stored")
