"""P1, WR8: a valid write is applied, whatever the type of the primary key of a row that its trigger updates.

No fault and no rejection. A trigger updates a product that the office has changed while the device was offline. Its key is an `ean13`.
Control: the key is a text.
"""

from database_support import push_backlog, wait_for_verdict_or_wait
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE EXTENSION isn;
CREATE TABLE products (code {0} PRIMARY KEY, name text, sold_count int NOT NULL DEFAULT 0, box_count int NOT NULL DEFAULT 0);
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, code {0} NOT NULL REFERENCES products, is_sold boolean NOT NULL DEFAULT false);
INSERT INTO products VALUES ('4006381333931');
INSERT INTO lines VALUES (1, 1, '4006381333931'), (2, 1, '4006381333931');
CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE products SET sold_count = sold_count + 1, box_count = (sold_count + 1) / 2 WHERE code = NEW.code; RETURN NULL; END $$;
CREATE TRIGGER count_sale AFTER UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION count_sale();
"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format("ean13" if has_trigger else "text"), {"lines": "SELECT id, is_sold FROM lines WHERE owner_id = :auth_owner_id ORDER BY id"},
                  {"sell_line": f"UPDATE lines SET is_sold = true {OWN_ROW}"})
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("lines")
    device.wait_for_commits()
    device.set_online(False)
    cluster.run_sql("UPDATE products SET name = 'office'")
    push_backlog(device, ("sell_line", {"id": 1}), ("sell_line", {"id": 2}))
    wait_for_verdict_or_wait(device)
    blocked_write = device.get_status().get("blocked_write")
    require_promise(not blocked_write and not device.get_rejections(), f"a valid write waits or is rejected: {blocked_write} {device.get_rejections()}")


run_reproducer(check)
