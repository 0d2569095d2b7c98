"""A write whose own values violate a constraint waits without a time limit, and blocks its device's later writes.

Control: the arguments violate no constraint.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE DOMAIN label AS text NOT NULL;
CREATE TABLE sites (id int PRIMARY KEY, name label, code text NOT NULL);
CREATE TABLE jobs (id int PRIMARY KEY, site_id int NOT NULL REFERENCES sites ON DELETE SET NULL);
CREATE FUNCTION set_field(field text, content text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format('
        UPDATE sites SET %I = $1', field) USING content;
END $$;
CREATE TABLE stock (id int PRIMARY KEY, last_change int, total int NOT NULL DEFAULT 0 CHECK (total >= 0));
CREATE FUNCTION add_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.total := old.total + new.last_change; RETURN new; END $$;
CREATE TRIGGER add_change BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION add_change();
INSERT INTO sites VALUES (1, 'used', 'a'), (2, 'unused', 'b');
INSERT INTO jobs VALUES (1, 1);
INSERT INTO stock VALUES (1, 1, 1);
"""
QUERIES = {"all_sites": "-- access: public\nSELECT id FROM sites ORDER BY id"}
# The SQL, a valid `value` and an invalid one.
CASES = {
    "rename_site": ("UPDATE sites SET name = nullif(trim(:value), '') WHERE id = 1", "name", " "),
    "delete_site": ("DELETE FROM sites WHERE id = :value", 2, 1),
    "set_code": ("SELECT set_field('code', :value)", "c", None),
    "change_stock": ("INSERT INTO stock (id, last_change) VALUES (1, :value) ON CONFLICT (id) DO UPDATE SET last_change = :value", 5, -5),
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {name: f"-- access: public\n{sql}" for name, (sql, _, _) in CASES.items()})
    device = cluster.open_device("all_sites")
    wait_codes = {}
    for name, (_, valid_value, invalid_value) in CASES.items():
        device.run_mutation(name, value=invalid_value if has_trigger else valid_value)
        wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], f"{name} is tried")
        if blocked_write := device.get_status()["blocked_write"]:
            wait_codes[name] = blocked_write["code"]
            device.send_request("discard_write", mutation_id=blocked_write["mutation_id"])
        device.wait_until_settled()
    require_promise(not wait_codes, f"writes that violate a constraint wait and are not rejected: {wait_codes}")


run_reproducer(check)
