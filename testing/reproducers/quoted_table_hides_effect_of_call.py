"""A replayed call changes other rows than at first, unreported, if its table has a quoted name with capitals.

Control: the table has a plain name, and the replay is `superseded`.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """
CREATE TABLE {s} (id int PRIMARY KEY, is_draft boolean NOT NULL);
INSERT INTO {s} VALUES (1, true), (2, true);
CREATE FUNCTION delete_drafts() RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM {s} WHERE is_draft; END';
"""


def check(cluster, has_trigger):
    s = '"Note"' if has_trigger else "notes"
    cluster.start(SCHEMA.format(s=s), {"notes": f"-- access: public\nSELECT id FROM {s} ORDER BY id"},
                  {"delete_drafts": "-- access: public\nSELECT delete_drafts()"})
    device = cluster.open_device("notes")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql(f"UPDATE {s} SET is_draft = false WHERE id = 2")
    device.run_mutation("delete_drafts")
    device.wait_until_settled()
    restore_with_other_writer(cluster, backup_directory, device, "SELECT")
    require_promise(2 in device.get_ids("notes"), f"the replay deleted a note that the write had kept: {list_rejection_codes(device)}")


run_reproducer(check)
