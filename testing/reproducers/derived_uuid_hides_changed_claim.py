"""WR11: a write is rejected if a trigger derives a uuid from a changed claim and a serial number.

Control: the trigger stores the same name as text.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE orders (id serial PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL, reference text);
CREATE FUNCTION set_reference() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    name text := (current_setting('request.jwt.claims')::jsonb ->> 'depot_id') || '/' || NEW.id;
BEGIN
    NEW.reference := {expression}; RETURN NEW;
END $$;
CREATE TRIGGER set_reference BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_reference();
SELECT setval('orders_id_seq', 100);
"""
QUERIES = {"orders": "SELECT id, reference FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_order": "INSERT INTO orders (owner_id, quantity) VALUES (:auth_owner_id, :quantity)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(expression="md5(name)::uuid" if has_trigger else "name"), QUERIES, MUTATIONS)
    device = cluster.open_device("orders", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=3")))
    device.set_online(False)
    device.run_mutation("add_order", quantity=5)
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=4")))
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    row_count = cluster.run_sql("SELECT count(*) FROM orders WHERE reference = md5('4/' || id)::uuid::text")
    require_promise(codes == ["claims_changed"], f"the write from depot 3 has the rejections {codes}, and {row_count} row has the uuid of depot 4")


run_reproducer(check)
