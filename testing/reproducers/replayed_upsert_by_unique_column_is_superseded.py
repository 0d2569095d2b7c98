"""Replayed upserts that update their rows through a unique column are `superseded`, although nobody else has written those.

The row's hash decides which are, so the test has many rows. Control: plain updates.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

ROW_COUNT = 20
KEYS = {"serials": "serial", "uuids": "uuid DEFAULT gen_random_uuid()"}
SCHEMA = "".join(f"""CREATE TABLE {table} (id {key} PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL, body text, UNIQUE (owner_id, name));
    INSERT INTO {table} (owner_id, name) SELECT 1, generate_series(1, {ROW_COUNT});""" for table, key in KEYS.items())
QUERIES = {table: f"SELECT id, body FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id" for table in KEYS}
UPSERT_SQL = """INSERT INTO {} (owner_id, name, body) VALUES (:auth_owner_id, :name, 'confirmed')
    ON CONFLICT (owner_id, name) DO UPDATE SET body = excluded.body"""
UPDATE_SQL = "UPDATE {} SET body = 'confirmed' WHERE owner_id = :auth_owner_id AND name = :name"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {f"put_{table}": (UPSERT_SQL if has_trigger else UPDATE_SQL).format(table) for table in KEYS})
    device = cluster.open_device(*KEYS)
    backup_directory = create_base_backup(cluster)
    for table in KEYS:
        for index in range(ROW_COUNT):
            device.run_mutation(f"put_{table}", name=str(index + 1))
    device.wait_until_settled()
    device.assert_no_rejection()
    restore_with_other_writer(cluster, backup_directory, device, "".join(f"UPDATE {table} SET body = 'later' WHERE name = '1';" for table in KEYS))
    codes = [rejection["code"] for rejection in device.get_rejections() if rejection["args"]["name"] == "1"]
    require_promise(codes == ["superseded"] * 2, f"the contested writes have the rejections {codes}")
    counts = {table: int(cluster.run_sql(f"SELECT count(*) FROM {table} WHERE body IS NULL")) for table in KEYS}
    require_promise(not any(counts.values()), f"uncontested writes are lost, of {ROW_COUNT} each: {counts}")


run_reproducer(check)
