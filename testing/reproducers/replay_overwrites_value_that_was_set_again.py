"""A replay does not overwrite a later write that has assigned the backup's value.

Trigger: after a restore, a replay of another column reads the row. The office then pauses the job and opens it again. The
status has the backup's value, but an older replay must not close the job.
Control: no replay reads the row before the office writes it, and the older replay is `superseded`.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, status text NOT NULL, note text); INSERT INTO jobs VALUES (1, 'open')"
QUERIES = {"jobs": "-- access: public\nSELECT id, status, note FROM jobs ORDER BY id"}
MUTATIONS = {f"set_{column}": f"-- access: public\nUPDATE jobs SET {column} = :value WHERE id = :id" for column in ("status", "note")}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device, other_device = (cluster.open_device("jobs", owner_id=owner_id) for owner_id in (1, 2))
    backup_directory = create_base_backup(cluster)
    for own, mutation in ((device, "set_status"), (other_device, "set_note")):
        own.run_mutation(mutation, id=1, value="closed")
        own.wait_until_settled()
        own.set_online(False)

    restore_base_backup(cluster, backup_directory)
    if has_trigger:
        other_device.set_online(True)
        wait_for_database(cluster, other_device)
    cluster.run_sql("UPDATE jobs SET status = 'paused'; UPDATE jobs SET status = 'open'")
    device.set_online(True)
    wait_for_database(cluster, device)
    status = cluster.run_sql("SELECT status FROM jobs")
    require_promise(status == "open", f"the status is {status}, although the job was opened after the restore; "
                    f"rejections: {list_rejection_codes(device)}")


run_reproducer(check)
