"""`muster deploy --retire-old` retires a mutation whose new version caps a value that comes from an element of an argument.

Control: the mutation changes one row, and its assignment names the argument.
"""

import time

from harness import OWN_ROW, require_promise, run_reproducer, wait_until
from operator_support import run_muster

SCHEMA = """
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, discount int NOT NULL);
INSERT INTO lines VALUES (1, 1, 0);
"""
STATE_SQL = "SELECT to_json(lines) FROM lines"
QUERIES = {"my_rows": "SELECT id, discount FROM lines WHERE owner_id = :auth_owner_id ORDER BY id"}
ELEMENT_SQL = """UPDATE lines SET discount = {} FROM jsonb_to_recordset(:items) AS item (id int, discount int)
    WHERE lines.id = item.id AND owner_id = :auth_owner_id"""
ROW_SQL = "UPDATE lines SET discount = {} " + OWN_ROW
TRIGGER = (ELEMENT_SQL.format("item.discount"), ELEMENT_SQL.format("least(item.discount, 10)"), {"items": [{"id": 1, "discount": 100}]})
CONTROL = (ROW_SQL.format(":discount"), ROW_SQL.format("least(:discount, 10)"), {"id": 1, "discount": 100})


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
