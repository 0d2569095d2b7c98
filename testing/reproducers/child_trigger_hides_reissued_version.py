"""A pending edit does not match a version that another writer has produced since a restore.

Trigger: an earlier pending insert's trigger updates the row that its foreign key names, in a table of over 8 MB.
Control: the table is small.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup
from order_version_support import EDIT_SQL, ORDERS_SQL, SCHEMA

LINE_SCHEMA = """CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, order_id int DEFAULT 101 REFERENCES orders);
CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE orders SET total = total + 1 WHERE id = NEW.order_id; RETURN NULL; END $$;
CREATE TRIGGER add_total AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION add_total();"""
FILL_SQL = "INSERT INTO orders SELECT n, 2 FROM generate_series(1000, 250000) AS n"
MUTATIONS = {"add_line": "INSERT INTO lines (id, owner_id) VALUES (:id, :auth_owner_id)", "edit_order": EDIT_SQL}
OTHER_EDIT_SQL = "UPDATE orders SET version = version + 1 WHERE id = 101"


def check(cluster, has_trigger):
    cluster.start(SCHEMA + LINE_SCHEMA + (FILL_SQL if has_trigger else ""), {"orders": ORDERS_SQL}, MUTATIONS)
    device = cluster.open_device("orders")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql(OTHER_EDIT_SQL)
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("add_line", id=1)
    device.run_mutation("edit_order", id=101, seen=2)
    restore_base_backup(cluster, backup_directory)
    cluster.run_sql(OTHER_EDIT_SQL)
    device.set_online(True)
    device.wait_until_settled()
    codes = list_rejection_codes(device)
    require_promise(codes == [("add_line", "superseded"), ("edit_order", "superseded")], f"the edit matched another writer's version; rejections: {codes}")


run_reproducer(check)
