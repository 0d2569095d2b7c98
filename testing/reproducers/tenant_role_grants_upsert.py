"""A role beside a tenant's claim must not exempt an upsert's existing row.

Control: the role condition is omitted, and the check refuses the mutation.
"""

from access_support import apply_mutation, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE products (id int PRIMARY KEY, tenant_id int NOT NULL, price int NOT NULL);
INSERT INTO products VALUES (1, 1, 100), (2, 2, 100);
"""
QUERIES = {"my_products": "SELECT id, price FROM products WHERE tenant_id = :auth_tenant_id ORDER BY id"}
MUTATION = """INSERT INTO products (id, tenant_id, price) SELECT :id, :auth_tenant_id, :price {role_condition}
ON CONFLICT (id) DO UPDATE SET price = excluded.price"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    sql = MUTATION.format(role_condition="WHERE :auth_role = 'admin'" if has_trigger else "")
    if try_deployment(cluster, QUERIES, {"save_product": sql}):
        return "(refused at deployment)"
    cluster.start_node()
    apply_mutation(start_device(cluster, "user1", tenant_id=1, role="admin"), "save_product", id=2, price=1)
    price = cluster.run_sql("SELECT price FROM products WHERE tenant_id = 2")
    require_promise(price == "100", f"the administrator of tenant 1 set the price of tenant 2's product to {price}")


run_reproducer(check)
