"""Regression test: in a mutation that 5416902 deployed, an argument has the type of its first use, and a later statement stores it rounded.

Control: the first use is exact.
"""

import os

from harness import require_promise, run_command, run_reproducer

SCHEMA = "CREATE TABLE prices (id int PRIMARY KEY, owner_id int NOT NULL, estimate real, amount numeric(12, 2)); INSERT INTO prices VALUES (1, 1);"
QUERIES = {"prices": "SELECT id FROM prices WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    columns = ("estimate", "amount") if has_trigger else ("amount", "estimate")
    sql = ";\n".join(f"UPDATE prices SET {column} = :price WHERE id = 1 AND owner_id = :auth_owner_id" for column in columns)
    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, {"set_price": sql}),
                "--database-url", cluster.database.url)
    cluster.start_node()
    device = cluster.open_device("prices")
    for price in (1234567.89, 12345.67, 1234567.25, 0.01):
        device.run_mutation("set_price", price=price)
        device.restart()
        device.wait_until_settled()
        amount = cluster.run_sql(f"SELECT amount FROM prices WHERE estimate = {price}::real")
        require_promise(amount == str(price), f"the amount is {amount}; expected {price}")


run_reproducer(check)
