"""`muster deploy --retire-old` retires a join that sends a column for its condition, once no query makes that column public.

Control: the device has the new catalog.
"""

from pathlib import Path

from harness import Device, poll_until, require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE parts (id int PRIMARY KEY, name text NOT NULL, supplier text NOT NULL);
CREATE TABLE stock (id int PRIMARY KEY, owner_id int NOT NULL, part_id int NOT NULL REFERENCES parts, quantity int NOT NULL);
INSERT INTO parts VALUES (1, 'valve', 'supplier');
INSERT INTO stock VALUES (1, 1, 1, 5);
"""
MY_STOCK = """SELECT s.id, s.quantity, p.id AS part_id, p.name FROM stock s JOIN parts p ON p.id = s.part_id
    WHERE s.owner_id = :auth_owner_id AND (s.quantity > 0 OR p.supplier <> 'none') ORDER BY s.id"""
SECRET = "private-supplier-7f3a"


def create_queries(columns):
    return {"all_parts": f"-- access: public\nSELECT {columns} FROM parts ORDER BY id", "my_stock": MY_STOCK}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, create_queries("id, name, supplier"), {})
    old_catalog = cluster.export_catalog()
    run_muster(cluster, "deploy", cluster.write_application(create_queries("id, name"), {}), "--retire-old")
    cluster.wait_for_nodes()
    cluster.run_sql(f"UPDATE parts SET supplier = '{SECRET}'")
    device = Device(cluster, 1, cluster.create_token(1), ["--catalog", old_catalog if has_trigger else cluster.export_catalog()])
    device.start()
    device.subscribe("my_stock")
    assert poll_until(lambda: device.last_results["my_stock"]["status"] in ("current", "error"), 30)
    paths = list(Path(device.store_path).parent.glob(f"{device.store_path.name}*"))
    has_secret = poll_until(lambda: any(SECRET.encode() in path.read_bytes() for path in paths), 5)
    require_promise(not has_secret, "the device's store has a value of parts.supplier that was written after --retire-old")


run_reproducer(check)
