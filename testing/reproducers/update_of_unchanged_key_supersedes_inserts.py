"""After a restore, an ORM's save that assigns a unique column its present value supersedes no replayed insert into that table.

Control: the save does not list the unique column.
"""

from harness import require_promise, run_reproducer
from operator_finds_support import list_reports
from operator_support import create_base_backup, restore_with_other_writer

SCHEMA = """
CREATE TABLE assets (id uuid PRIMARY KEY, owner_id int NOT NULL, serial_number text NOT NULL UNIQUE, name text);
INSERT INTO assets VALUES (gen_random_uuid(), 2, 'A-1', 'pump');
"""
QUERIES = {"my_assets": "SELECT id, serial_number FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_asset": "INSERT INTO assets (id, owner_id, serial_number) VALUES (:id, :auth_owner_id, :serial_number)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_assets")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("add_asset", id="0b0e3f52-6f0a-4c57-9c0e-0a4b1f1d2c3e", serial_number="B-7")
    device.wait_until_settled()
    assignments = "serial_number = 'A-1', name = 'main pump'" if has_trigger else "name = 'main pump'"
    restore_with_other_writer(cluster, backup_directory, device, f"UPDATE assets SET {assignments} WHERE serial_number = 'A-1'")
    require_promise(cluster.run_sql("SELECT count(*) FROM assets") == "2", f"the confirmed insert is lost: {list_reports(device)}")


run_reproducer(check)
