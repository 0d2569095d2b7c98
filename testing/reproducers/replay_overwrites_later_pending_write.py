"""A replay overwrites another device's later write, which was pending at the restore, if the table has a version column.

The later write assigns the value that the backup has. Control: no mutation has a version guard.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer, wait_for_database

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, helper_id int NOT NULL, status text, title text, version int NOT NULL);
INSERT INTO jobs VALUES (1, 1, 2, 'open', 'job', 1)"""
ACCESS_SQL = "(owner_id = :auth_owner_id OR helper_id = :auth_owner_id)"
QUERIES = {"jobs": f"SELECT id, status FROM jobs WHERE {ACCESS_SQL} ORDER BY id"}
RENAME_SQL = f"UPDATE jobs SET title = :title, version = version + 1 WHERE id = :id AND {ACCESS_SQL}"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"set_status": f"UPDATE jobs SET status = :status WHERE id = :id AND {ACCESS_SQL}",
                                    "rename_job": RENAME_SQL + " AND version = :seen" * has_trigger})
    first_device, second_device = (cluster.open_device("jobs", owner_id=owner_id) for owner_id in (1, 2))
    backup_directory = create_base_backup(cluster)
    first_device.run_mutation("set_status", id=1, status="closed")
    for device in (first_device, second_device):
        device.wait_until_settled()
        device.set_online(False)
    second_device.run_mutation("set_status", id=1, status="open")
    restore_with_other_writer(cluster, backup_directory, second_device, "")
    second_device.assert_no_rejection()
    first_device.set_online(True)
    wait_for_database(cluster, first_device)
    status = cluster.run_sql("SELECT status FROM jobs")
    require_promise(status == "open", f"the reopened job is {status}; the replay's rejections: {list_rejection_codes(first_device)}")


run_reproducer(check)
