"""A pending statement shows in the rows of a large set that a rejection restores.

Control: the rejected write has moved other rows.
"""

from clients_support import poll_until
from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, bin int NOT NULL CHECK (bin >= 0), amount int NOT NULL);
INSERT INTO items SELECT n, 1, n / 4, 0 FROM generate_series(1, 12000) n;
CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'wait' USING ERRCODE = '55P03'; END$$;
CREATE TRIGGER delay_write BEFORE UPDATE OF amount ON items EXECUTE FUNCTION delay_write()"""
QUERIES = {"all_items": "SELECT id, bin, amount FROM items WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {name: f"UPDATE items SET {assignment} WHERE owner_id = :auth_owner_id AND bin = :bin"
             for name, assignment in [("move_bin", "bin = -1"), ("restock_bin", "amount = amount + 1")]}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_items")
    device.set_online(False)
    device.run_mutation("move_bin", bin=0 if has_trigger else 1)
    device.run_mutation("restock_bin", bin=0)
    device.set_online(True)
    wait_until(lambda: device.get_rejections() and device.get_rows("all_items")[0]["bin"] == 0, "the move is rolled back")
    is_shown = poll_until(lambda: device.get_rows("all_items")[0]["amount"] == 1, 5)
    require_promise(is_shown, f"the pending restock is not shown: {device.get_rows('all_items')[0]}")


run_reproducer(check)
