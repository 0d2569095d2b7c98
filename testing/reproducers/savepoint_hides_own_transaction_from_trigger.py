"""MU1 and WR3: a write runs as if in a transaction of its own.

A ledger's trigger lets lines be added only by the transaction that has created their entry, with the usual test
`xmin = pg_current_xact_id()::xid`. The plpgsql port of temporal_tables has the same test. The statements succeed in psql. A device's transaction
of the same statements is rejected, because even a write that commits alone runs in a subtransaction, whose xid is another one.

Cause: the `BEGIN ... EXCEPTION` block around each write in crates/postgres/src/procedures/apply_push.sql.
Control: the trigger compares the entry's `created_at` with `now()`.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE entries (id int PRIMARY KEY, owner_id int NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE lines (id int PRIMARY KEY, entry_id int NOT NULL REFERENCES entries, amount int NOT NULL);
CREATE FUNCTION check_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NOT EXISTS (SELECT FROM entries WHERE id = NEW.entry_id AND {condition}) THEN RAISE 'the entry is closed'; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER check_entry BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION check_entry();
"""
QUERIES = {"entries": "SELECT id FROM entries WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "add_entry": "INSERT INTO entries (id, owner_id) VALUES (:id, :auth_owner_id)",
    "add_line": "INSERT INTO lines (id, entry_id, amount) SELECT :id, id, :amount FROM entries WHERE id = :entry_id AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(condition="xmin = pg_current_xact_id()::xid" if has_trigger else "created_at = now()"), QUERIES, MUTATIONS)
    cluster.run_sql("BEGIN; INSERT INTO entries VALUES (1, 1); INSERT INTO lines VALUES (1, 1, 5); COMMIT")
    device = cluster.open_device("entries")
    calls = [{"mutation": "add_entry", "args": {"id": 2}}, {"mutation": "add_line", "args": {"id": 2, "entry_id": 2, "amount": 5}}]
    device.send_request("run_transaction", calls=calls)
    device.wait_until_settled()
    reasons = [rejection["reason"] for rejection in device.get_rejections()]
    require_promise(not reasons, f"psql commits the transaction, and the device's is rejected: {reasons}")


run_reproducer(check, known_failure="the device's is rejected")
