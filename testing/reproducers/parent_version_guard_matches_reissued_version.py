"""A pending write is applied although its guard matches a version that another writer has produced since the restore.

The guard reads the version of the parent or of the insert's source, or compares it by `<=` or `<`. Control: each is an equality on the written row.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL DEFAULT 1, body text);
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, owner_id int NOT NULL, body text);
CREATE TABLE approvals (order_id int PRIMARY KEY REFERENCES orders, owner_id int NOT NULL, version int);
INSERT INTO orders SELECT id, 1 FROM generate_series(0, 3) AS id; INSERT INTO lines SELECT id, id, 1 FROM orders"""
QUERIES = {"orders": "SELECT id, version, body FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
EDIT_SQL = f"UPDATE orders SET body = 'device', version = version + 1 {OWN_ROW} AND version"
MUTATIONS = {
    "edit_line": f"""UPDATE lines SET body = 'device' {OWN_ROW} AND EXISTS (
        SELECT 1 FROM orders WHERE orders.id = lines.order_id AND orders.version = :seen AND orders.owner_id = :auth_owner_id)""",
    "approve_order": f"INSERT INTO approvals (order_id, owner_id, version) SELECT id, owner_id, version FROM orders {OWN_ROW} AND version = :seen",
    "edit_unless_newer": f"{EDIT_SQL} <= :seen",
    "edit_if_older": f"{EDIT_SQL} < :seen + 1",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS if has_trigger else dict.fromkeys(MUTATIONS, f"{EDIT_SQL} = :seen"))
    device = cluster.open_device("orders")
    backup_directory = create_base_backup(cluster)
    office_sql = "UPDATE orders SET version = 2, body = '{0}'; UPDATE lines SET body = '{0}'"
    cluster.run_sql(office_sql.format("lost"))
    device.wait_until_settled()
    device.set_online(False)
    for index, name in enumerate(MUTATIONS):
        device.run_mutation(name, id=index, seen=2)
    restore_with_other_writer(cluster, backup_directory, device, office_sql.format("other writer"))
    names = sorted(MUTATIONS.keys() - dict(list_rejection_codes(device)).keys())
    require_promise(not names, f"these writes matched a version that their device never saw: {names}")


run_reproducer(check)
