"""`muster deploy --retire-old` retires a mutation whose new version has one argument in the place of two.

Control: the new version also changes the text of the expression.
"""

import time

from harness import OWN_ROW, require_promise, run_reproducer, wait_until
from operator_support import run_muster

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, owner_id int NOT NULL, depot_count int NOT NULL, van_count int NOT NULL);
INSERT INTO stock VALUES (1, 1, 10, 0);
"""
STATE_SQL = "SELECT to_json(stock) FROM stock"
QUERIES = {"my_rows": "SELECT id, depot_count, van_count FROM stock WHERE owner_id = :auth_owner_id ORDER BY id"}
SQL = "UPDATE stock SET van_count = van_count + :count, depot_count = depot_count - {} " + OWN_ROW
ARGUMENTS = {"id": 1, "count": 100, "debit_count": 0}
TRIGGER = (SQL.format(":debit_count"), SQL.format(":count"), ARGUMENTS)
CONTROL = (SQL.format(":debit_count"), SQL.format("abs(:count::int)"), ARGUMENTS)


def check(cluster, has_trigger):
    old_sql, new_sql, arguments = TRIGGER if has_trigger else CONTROL
    cluster.start(SCHEMA, QUERIES, {"change_rows": old_sql})
    device = cluster.open_device("my_rows", options=["--catalog", cluster.export_catalog()])
    run_muster(cluster, "deploy", cluster.write_application(QUERIES, {"change_rows": new_sql}), "--retire-old")
    cluster.wait_for_nodes()
    time.sleep(1)
    device.run_mutation("change_rows", **arguments)
    wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the write has its verdict")
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(codes == ["definition_retired"], f"after --retire-old, the old version has written {cluster.run_sql(STATE_SQL)}")


run_reproducer(check)
