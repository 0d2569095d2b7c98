"""Deploys a mutation with release 5416902 that assigns one argument to two columns, and writes prices."""

import os

from harness import require_promise, run_command
from release_support import open_released_device

SCHEMA = "CREATE TABLE prices (id int PRIMARY KEY, owner_id int NOT NULL, estimate real, amount {}); INSERT INTO prices VALUES (1, 1);"
QUERIES = {"prices": "SELECT id FROM prices WHERE owner_id = :auth_owner_id"}


def check_prices(cluster, columns, prices, is_released_device=False, ambiguous_prices=(), amount_type="numeric(12, 2)"):
    """Each of `prices` must be stored exactly. One of `ambiguous_prices` may be rejected instead."""
    sql = ";\n".join(f"UPDATE prices SET {column} = :price WHERE id = 1 AND owner_id = :auth_owner_id" for column in columns)
    cluster.start_database(SCHEMA.format(amount_type))
    cluster.queries = QUERIES
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, {"set_price": sql}),
                "--database-url", cluster.database.url)
    cluster.start_node()
    for price in (*prices, *ambiguous_prices):
        device = open_released_device(cluster, "prices") if is_released_device else cluster.open_device("prices")
        device.set_online(False)
        device.run_mutation("set_price", price=price)
        device.restart()
        device.wait_until_settled()
        if price in ambiguous_prices and "saved price as a real" in str(device.get_rejections()):
            continue
        amount = cluster.run_sql(f"SELECT amount::float8 FROM prices WHERE estimate = {price}::real")
        require_promise(amount == str(price), f"the amount is {amount}; expected {price}")
