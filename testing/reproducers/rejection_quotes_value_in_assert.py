"""A rejection quotes no value of the database if PostgreSQL's own error occurs inside an ASSERT.

Control: the trigger evaluates the same expression in an IF.
"""

from access_support import apply_mutation, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, tenant_id int NOT NULL, amount int NOT NULL, internal_limit text NOT NULL);
INSERT INTO orders VALUES (1, 1, 0, 'MARKER_UNSELECTED_VALUE');
CREATE FUNCTION check_limit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {statement}; RETURN NEW; END $$;
CREATE TRIGGER check_limit BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION check_limit();
"""
QUERIES = {"my_orders": "SELECT id, amount FROM orders WHERE tenant_id = :auth_tenant_id ORDER BY id"}
MUTATIONS = {"set_amount": "UPDATE orders SET amount = :amount WHERE id = :id AND tenant_id = :auth_tenant_id"}
CONDITION = "NEW.amount <= NEW.internal_limit::int"


def check(cluster, has_trigger):
    statement = f"ASSERT {CONDITION}, 'above the limit'" if has_trigger else f"IF NOT {CONDITION} THEN RAISE 'above the limit'; END IF"
    cluster.start(SCHEMA.format(statement=statement), QUERIES, MUTATIONS)
    reason = apply_mutation(start_device(cluster, "user1", tenant_id=1), "set_amount", id=1, amount=5)["reason"]
    require_promise("MARKER_UNSELECTED_VALUE" not in reason, f"the reason is {reason!r}")


run_reproducer(check)
