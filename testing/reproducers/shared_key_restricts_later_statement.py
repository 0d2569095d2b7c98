"""Regression test: a key that all tenants share must not restrict a later statement through a parameter.

Control: the second statement also compares the tenant.
"""

from access_support import apply_mutation, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE categories (id int PRIMARY KEY);
CREATE TABLE discounts (id int PRIMARY KEY, tenant_id int NOT NULL, category_id int NOT NULL REFERENCES categories, percent int NOT NULL);
CREATE TABLE products (id int PRIMARY KEY, tenant_id int NOT NULL, category_id int NOT NULL REFERENCES categories, percent int NOT NULL);
INSERT INTO categories VALUES (1);
INSERT INTO discounts VALUES (1, 1, 1, 0);
INSERT INTO products VALUES (1, 1, 1, 0), (2, 2, 1, 0);
"""
QUERIES = {"my_products": "SELECT id, percent FROM products WHERE tenant_id = :auth_tenant_id"}
MUTATION = """UPDATE discounts SET percent = :percent WHERE id = :id AND category_id = :category_id AND tenant_id = :auth_tenant_id;
UPDATE products SET percent = :percent WHERE category_id = :category_id"""


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    if refusal := try_deployment(cluster, QUERIES, {"set_discount": MUTATION + ("" if has_trigger else " AND tenant_id = :auth_tenant_id")}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    assert not apply_mutation(start_device(cluster, "user1", tenant_id=1), "set_discount", id=1, category_id=1, percent=90)
    require_promise(cluster.run_sql("SELECT percent FROM products WHERE tenant_id = 2") == "0", "tenant 1 has changed the product of tenant 2")


run_reproducer(check)
