"""Regression test: after a restore, the version check rejects pending writes whose guarded rows nobody else has changed.

Control: there is no restore.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

FUNCTIONS = {
    "create_order": """INSERT INTO orders (id, owner_id) VALUES (key, owner); UPDATE orders SET total = number WHERE id IN (key, 12);
        EXCEPTION WHEN unique_violation THEN RAISE 'the order exists'""",
    "edit_by_function": "UPDATE orders SET version = version + 1 WHERE (id, owner_id, version) = (key, owner, number) RETURNING 1 INTO STRICT number",
    "add_amount": "UPDATE orders SET total = number, version = version + 1 WHERE (id, owner_id) = (key, owner) RETURNING version INTO number",
}
SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL DEFAULT 1, total int,
                     parent_id int REFERENCES orders ON DELETE CASCADE);
INSERT INTO orders (id, owner_id, parent_id) VALUES (11, 1, NULL), (12, 1, NULL), (13, 1, NULL), (14, 1, 13);""" + "".join(
    f"CREATE FUNCTION {name}(key int, owner int, number int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;"
    for name, body in FUNCTIONS.items())
QUERIES = {"orders": "SELECT id, version FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
GUARD_SQL = "WHERE id = :id AND owner_id = :auth_owner_id AND version = :number::bigint"
MUTATIONS = {name: f"SELECT {name}(:id, :auth_owner_id, :number)" for name in FUNCTIONS} | {
    "edit_order": f"UPDATE orders SET version = version + 1 {GUARD_SQL}", "delete_order": f"DELETE FROM orders {GUARD_SQL}"}
PENDING_WRITES = [("edit_order", 11, 3), ("add_amount", 12, 2), ("delete_order", 13, 1), ("create_order", 15, 5), ("edit_by_function", 15, 1)]


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    other_device, device = cluster.open_device("orders"), cluster.open_device("orders", token=cluster.create_token(1, "editor"))
    backup_directory = create_base_backup(cluster)
    other_device.run_mutation("edit_by_function", id=11, number=1)
    other_device.run_mutation("edit_order", id=11, number=2)
    other_device.wait_until_settled()
    device.wait_until_settled()
    device.set_online(False)
    for name, order_id, number in PENDING_WRITES:
        device.run_mutation(name, id=order_id, number=number)
    if has_trigger:
        restore_with_other_writer(cluster, backup_directory, other_device, "UPDATE orders SET version = 2 WHERE id IN (12, 14)")
    device.set_online(True)
    device.wait_until_settled()
    require_promise(not device.get_rejections(), f"valid writes are rejected: {device.get_rejections()}")


run_reproducer(check)
