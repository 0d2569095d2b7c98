"""Deploys a mutation with release 5416902 that assigns one argument to two columns, and writes prices."""

import os

from depot_support import use_released_program
from harness import require_promise, run_command

SCHEMA = "CREATE TABLE prices (id int PRIMARY KEY, owner_id int NOT NULL, estimate real, amount numeric(12, 2)); INSERT INTO prices VALUES (1, 1);"
QUERIES = {"prices": "SELECT id FROM prices WHERE owner_id = :auth_owner_id"}


def check_prices(cluster, columns, is_released_device=False):
    sql = ";\n".join(f"UPDATE prices SET {column} = :price WHERE id = 1 AND owner_id = :auth_owner_id" for column in columns)
    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, {"set_price": sql}),
                "--database-url", cluster.database.url)
    cluster.start_node()
    if is_released_device:
        use_released_program(cluster)
    device = cluster.open_device("prices")
    for price in (1234567.89, 12345.67, 1234567.25, 0.01):
        device.run_mutation("set_price", price=price)
        device.restart()
        device.wait_until_settled()
        amount = cluster.run_sql(f"SELECT amount FROM prices WHERE estimate = {price}::real")
        require_promise(amount == str(price), f"the amount is {amount}; expected {price}")
