"""A CALL with an INOUT parameter leaves the argument unchanged for the later statements.

Control: the parameter's mode is IN.
"""

from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

PROCEDURE_SQL = """
UPDATE tickets SET quantity = 100;
CREATE TABLE withdrawals (id bigint PRIMARY KEY, owner_id int NOT NULL, amount int NOT NULL);
-- With the mode INOUT, `amount` returns the remaining quantity.
CREATE PROCEDURE withdraw_quantity(owner int, ticket bigint, {mode} amount int) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE tickets SET quantity = quantity - amount WHERE id = ticket AND owner_id = owner RETURNING quantity INTO amount;
END $$;
"""
MUTATION_SQL = """CALL withdraw_quantity(:auth_owner_id, :ticket_id, :amount);
INSERT INTO withdrawals (id, owner_id, amount) VALUES (:id, :auth_owner_id, :amount)"""


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + PROCEDURE_SQL.format(mode="INOUT" if has_trigger else "IN"))
    try:
        cluster.deploy_application(TICKET_QUERIES, {"record_withdrawal": MUTATION_SQL})
    except AssertionError as error:
        if has_trigger and "mutations.sql" in str(error):
            return "(muster deploy refuses the call)"
        raise
    cluster.start_node()
    cluster.run_sql(f"\\set auth_owner_id 1\n\\set ticket_id 1\n\\set amount 3\n\\set id 1\nBEGIN; {MUTATION_SQL}; COMMIT;")
    device = cluster.open_device("all_tickets")
    device.run_mutation("record_withdrawal", ticket_id=2, amount=3, id=2)
    wait_until(lambda: device.get_status()["pending_write_count"] == 0, lambda: f"the verdict: {device.get_status()}")
    device.assert_no_rejection()
    expected, actual = cluster.run_sql("SELECT amount FROM withdrawals ORDER BY id").split()
    require_promise(actual == expected, f"the write with amount = 3 was confirmed and stored {actual}; psql stores {expected}")


run_reproducer(check)
