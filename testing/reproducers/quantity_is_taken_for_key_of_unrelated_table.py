"""A function's argument that only equals a key which a restore has issued again does not reject its write.

The quantities equal new keys of an unrelated table, of the table that gets the line, and of the one that the line references.
Control: nobody inserts a row after the restore.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """
CREATE TABLE visits (id serial PRIMARY KEY);
CREATE TABLE orders (id serial PRIMARY KEY);
CREATE TABLE lines (id serial PRIMARY KEY, order_id int NOT NULL REFERENCES orders, quantity int NOT NULL);
INSERT INTO orders DEFAULT VALUES;
CREATE FUNCTION insert_line(int, int) RETURNS void LANGUAGE sql AS 'INSERT INTO lines (order_id, quantity) VALUES ($1, $2)'"""
QUERIES = {"lines": "-- access: public\nSELECT id, quantity FROM lines ORDER BY id"}
MUTATIONS = {"add_line": "-- access: public\nSELECT insert_line(:id::int, :quantity::int)"}
OTHER_SQL = "INSERT INTO visits DEFAULT VALUES; INSERT INTO orders DEFAULT VALUES; SELECT insert_line(2, 0);" * 3


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("lines")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("add_line", id=1, quantity=2)
    device.wait_until_settled()
    device.set_online(False)
    for quantity in (2, 3):
        device.run_mutation("add_line", id=1, quantity=quantity)
    restore_with_other_writer(cluster, backup_directory, device, OTHER_SQL if has_trigger else "")
    quantities = cluster.run_sql("SELECT quantity FROM lines WHERE order_id = 1 ORDER BY id").split()
    require_promise(quantities == ["2", "2", "3"], f"the quantities are {quantities}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
