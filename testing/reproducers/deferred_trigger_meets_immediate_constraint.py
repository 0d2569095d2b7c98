"""Inside a deferred trigger, other deferred constraints are checked at once, so a valid write is rejected.

Promise: MU1 (a write runs as in its own transaction) and P1. A deferred trigger posts an invoice as a debit and a credit, and a
deferred constraint trigger requires their sum to be 0. At a COMMIT, that check runs after both inserts.

Cause: `muster.apply_push` (crates/postgres/src/procedures/apply_push.sql) fires deferred triggers with SET CONSTRAINTS ALL IMMEDIATE,
which also changes the mode for the statements that those triggers run.

Control: the posting trigger is not deferred.
"""

from database_support import list_rejection_codes, require_verdicts, try_deploy
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE invoices (id bigint PRIMARY KEY, owner_id int NOT NULL, amount int NOT NULL);
CREATE TABLE postings (invoice_id bigint, account text, amount int NOT NULL, PRIMARY KEY (invoice_id, account));
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(amount) FROM postings WHERE invoice_id = NEW.invoice_id) <> 0 THEN RAISE 'the postings do not balance'; END IF;
    RETURN NULL;
END $$;
CREATE FUNCTION post_invoice() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO postings VALUES (NEW.id, 'receivables', NEW.amount);
    INSERT INTO postings VALUES (NEW.id, 'revenue', -NEW.amount);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance();
CREATE CONSTRAINT TRIGGER post_invoice AFTER INSERT ON invoices INITIALLY {} FOR EACH ROW EXECUTE FUNCTION post_invoice();
INSERT INTO invoices VALUES (1, 1, 100);
"""
QUERIES = {"all_invoices": "SELECT id, amount FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_invoice": "INSERT INTO invoices (id, owner_id, amount) VALUES (:id, :auth_owner_id, :amount)"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format("DEFERRED" if has_trigger else "IMMEDIATE"))
    if refusal := try_deploy(cluster, QUERIES, MUTATIONS):
        return refusal
    cluster.start_node()
    device = cluster.open_device("all_invoices")
    device.run_mutation("add_invoice", id=2, amount=100)
    require_verdicts(device)
    codes = list_rejection_codes(device)
    require_promise(not codes, f"the insert commits in psql, and the write was rejected with {codes}")


run_reproducer(check, known_failure="the write was rejected")
