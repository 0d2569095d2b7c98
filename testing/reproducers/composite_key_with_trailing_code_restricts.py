"""Regression test: with the key (order_id, company_code), `muster check` takes order_id for the scope, and accepts a link by it alone.

Control: the join equates the whole key.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE purchase_orders (company_code text, order_id int, PRIMARY KEY (order_id, company_code));
CREATE TABLE order_lines (id int PRIMARY KEY, company_code text NOT NULL, order_id int NOT NULL, item text NOT NULL,
                          FOREIGN KEY (order_id, company_code) REFERENCES purchase_orders);
INSERT INTO purchase_orders VALUES ('first', 7), ('second', 7);
INSERT INTO order_lines VALUES (1, 'first', 7, 'own item'), (2, 'second', 7, 'item of another company');
"""
QUERY = """SELECT l.id, l.item FROM order_lines l WHERE EXISTS (
SELECT FROM purchase_orders o WHERE o.order_id = l.order_id AND o.company_code = :auth_company{condition}) ORDER BY l.id"""


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    query = QUERY.format(condition="" if has_trigger else " AND o.company_code = l.company_code")
    if refusal := try_deployment(cluster, {"company_lines": query}, {}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", company="first"), "company_lines")["rows"]
    require_promise([row["id"] for row in rows] == [1], f"the list has another company's row: {rows}")


run_reproducer(check)
