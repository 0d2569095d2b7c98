"""A role in a policy grants no other table of the statement.

A lookup table has the policy `auth.role() = 'authenticated'`. The query joins it with a view that bypasses the policies of `orders`.
Control: the lookup table's policy is `USING (true)`.
"""

from access_finds_support import AUTH_SCHEMA, deploy_and_fetch
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE countries (code text PRIMARY KEY, name text NOT NULL);
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, customer text NOT NULL, country_code text NOT NULL REFERENCES countries);
INSERT INTO countries VALUES ('ie', 'Ireland');
INSERT INTO orders VALUES (1, 1, 'own customer', 'ie'), (2, 2, 'secret customer', 'ie');
ALTER TABLE countries ENABLE ROW LEVEL SECURITY;
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
CREATE POLICY signed_in ON countries TO authenticated USING ({policy});
CREATE POLICY own ON orders TO authenticated USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
CREATE VIEW order_list AS SELECT id, customer, country_code FROM orders;
GRANT SELECT ON countries, orders, order_list TO authenticated;
"""
QUERY = "SELECT o.id, o.customer, c.name AS country FROM order_list o JOIN countries c ON c.code = o.country_code ORDER BY o.id"


def check(cluster, has_trigger):
    cluster.access = "policies of: authenticated"
    cluster.start_database(AUTH_SCHEMA + SCHEMA.format(policy="auth.role() = 'authenticated'" if has_trigger else "true"))
    result = deploy_and_fetch(cluster, "orders", QUERY, {"owner_id": 1, "role": "authenticated"})
    require_promise("secret" not in str(result), f"the query was deployed, and the device of owner 1 shows {result and result['rows']}")


run_reproducer(check)
