"""Orders with a version, and a device whose writes are pending at a restore."""

from access_support import is_true_within
from harness import SETTLE_TIMEOUT_S, require_promise
from operator_support import create_backup_before_checkpoint, list_rejection_codes, restore_base_backup, run_muster

SCHEMA = """CREATE ROLE node LOGIN NOINHERIT BYPASSRLS;
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL DEFAULT 1, total int NOT NULL DEFAULT 0);
CREATE INDEX ON orders (owner_id, id);
INSERT INTO orders VALUES (101, 1), (102, 1);
CREATE FUNCTION edit_order(order_id int, owner int, seen int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE orders SET version = version + 1 WHERE id = order_id AND owner_id = owner AND version = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
"""
ORDERS_SQL = "SELECT id, version FROM orders WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 20"
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
EDIT_SQL = f"UPDATE orders SET version = version + 1 {OWN_ROW} AND version = :seen"
CALL_SQL = "SELECT edit_order(:id, :auth_owner_id, :seen)"


def require_applied_writes(cluster, has_restore, schema, mutations, pending_writes, *, lost_writes=(), other_sql="", annotation=""):
    """A write is a name and its arguments. Another device makes `lost_writes` after the backup, and `other_sql` runs after the restore."""
    cluster.start_database(SCHEMA + schema)
    cluster.deploy_application({"orders": annotation + ORDERS_SQL}, {name: annotation + sql for name, sql in mutations.items()})
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    device, other_device = cluster.open_device("orders"), cluster.open_device("orders", token=cluster.create_token(1, "other"))
    backup_directory = create_backup_before_checkpoint(cluster, device)
    for name, arguments in lost_writes:
        other_device.run_mutation(name, **arguments)
    other_device.wait_until_settled()
    device.wait_until_settled()
    device.set_online(False)
    for name, arguments in pending_writes:
        device.run_mutation(name, **arguments)
    if has_restore:
        restore_base_backup(cluster, backup_directory)
    cluster.wait_for_value("SELECT coalesce(sum(sequence), 0) FROM muster.write_streams", len(lost_writes))
    cluster.run_sql(other_sql)
    device.set_online(True)
    is_decided = is_true_within(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S)
    status = device.get_status()
    require_promise(is_decided, f"{status['pending_write_count']} valid writes wait: {status['blocked_write']}")
    require_promise(not device.get_rejections(), f"valid writes are rejected: {list_rejection_codes(device)}")
