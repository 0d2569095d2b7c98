"""A volatile function of a claim in a guard runs once, also beside a condition that can fail.

Control: the guard's other condition is `quantity >= :amount` in place of `quantity - :amount >= 0`.
"""

from harness import OWN_ROW, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
UPDATE tickets SET quantity = 100;
CREATE TABLE accounts (id int PRIMARY KEY, credit_count int NOT NULL);
INSERT INTO accounts VALUES (1, 100);
CREATE FUNCTION consume_credit(account int) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET credit_count = credit_count - 1 WHERE id = account AND credit_count > 0;
    RETURN FOUND;
END $$;
"""


def check(cluster, has_trigger):
    def get_credit_count():
        return int(cluster.run_sql("SELECT credit_count FROM accounts"))

    condition = "quantity - :amount >= 0" if has_trigger else "quantity >= :amount"
    sql = f"UPDATE tickets SET quantity = quantity - :amount {OWN_ROW} AND {condition} AND consume_credit(:auth_owner_id)"
    cluster.start_database(SCHEMA)
    try:
        cluster.deploy_application(TICKET_QUERIES, {"withdraw_quantity": sql})
    except AssertionError as error:
        if "mutations.sql" in str(error) and "consume_credit" in str(error):
            return "(muster deploy refuses the function)"
        raise
    cluster.start_node()
    initial_count = get_credit_count()
    cluster.run_sql(f"\\set auth_owner_id 1\n\\set id 1\n\\set amount 3\n{sql};")
    count_after_psql = get_credit_count()
    device = cluster.open_device("all_tickets")
    device.run_mutation("withdraw_quantity", id=2, amount=3)
    device.wait_until_settled()
    device.assert_no_rejection()
    expected, actual = initial_count - count_after_psql, count_after_psql - get_credit_count()
    require_promise(actual == expected, f"one write consumed {actual} credits; its SQL consumes {expected} in psql")


run_reproducer(check)
