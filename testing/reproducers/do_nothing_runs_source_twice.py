"""`INSERT ... SELECT ... ON CONFLICT DO NOTHING` runs its SELECT once, so a function's effect happens once.

Control: the same statement without ON CONFLICT DO NOTHING.
"""

from harness import OWN_ROW, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from sql_support import is_accepted

SCHEMA = TICKET_SCHEMA + """
UPDATE tickets SET quantity = 100;
CREATE TABLE withdrawals (id int PRIMARY KEY, ticket_id bigint NOT NULL REFERENCES tickets, remainder int NOT NULL);
CREATE FUNCTION take_stock(ticket_id bigint, amount int) RETURNS int LANGUAGE sql
AS 'UPDATE tickets SET quantity = quantity - amount WHERE id = ticket_id RETURNING quantity';
"""
INSERT_SQL = f"INSERT INTO withdrawals (id, ticket_id, remainder) SELECT :row_id, id, take_stock(id, :amount) FROM tickets {OWN_ROW}"


def check(cluster, has_trigger):
    mutations = {"withdraw": INSERT_SQL + (" ON CONFLICT (id) DO NOTHING" if has_trigger else "")}
    cluster.start_database(SCHEMA)
    if has_trigger and not is_accepted(cluster, TICKET_QUERIES, mutations):
        return "(refused by muster check)"
    cluster.deploy_application(TICKET_QUERIES, mutations)
    cluster.start_node()
    device = cluster.open_device("all_tickets")
    for row_id in range(3):
        device.run_mutation("withdraw", id=1, row_id=row_id, amount=10)
        device.wait_until_settled()
        # The same SQL, directly in PostgreSQL, for ticket 2.
        cluster.run_sql(mutations["withdraw"].replace(":row_id", str(row_id + 10)).replace(":amount", "10")
                        .replace(":id", "2").replace(":auth_owner_id", "1"))
    device.assert_no_rejection()
    actual, expected = (cluster.run_sql(f"""SELECT 'quantity ' || quantity || ' and remainders '
        || ARRAY(SELECT remainder FROM withdrawals w WHERE ticket_id = t.id ORDER BY w.id)::text FROM tickets t WHERE id = {ticket_id}""")
        for ticket_id in (1, 2))
    require_promise(actual == expected, f"three writes stored {actual}; the same SQL in PostgreSQL stores {expected}")


run_reproducer(check)
