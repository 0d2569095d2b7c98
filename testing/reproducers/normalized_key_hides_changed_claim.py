"""WR11: a write is rejected if a trigger stores a changed claim in a row whose key it normalizes.

Control: the trigger does not change the key.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE parts (serial_number text PRIMARY KEY, owner_id int NOT NULL, depot_id int);
CREATE FUNCTION prepare_part() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.serial_number := upper(NEW.serial_number);
    NEW.depot_id := current_setting('request.jwt.claims')::jsonb ->> 'depot_id';
    RETURN NEW;
END $$;
CREATE TRIGGER prepare_part BEFORE INSERT ON parts FOR EACH ROW EXECUTE FUNCTION prepare_part();
"""
QUERIES = {"parts": "SELECT serial_number, depot_id FROM parts WHERE owner_id = :auth_owner_id ORDER BY serial_number"}
MUTATIONS = {"register_part": "INSERT INTO parts (serial_number, owner_id) VALUES (:serial_number, :auth_owner_id)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("parts", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=3")))
    device.set_online(False)
    device.run_mutation("register_part", serial_number="ab-17" if has_trigger else "AB-17")
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=4")))
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(codes == ["claims_changed"], f"the write from depot 3 has the rejections {codes}, and the table has {device.get_rows('parts')}")


run_reproducer(check)
