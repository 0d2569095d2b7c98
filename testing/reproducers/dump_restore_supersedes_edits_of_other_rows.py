"""After the restore of a dump, which has no statistics, edits of other rows supersede no replayed update by primary key.

Control: ANALYZE runs before `muster restore`.
"""

import time

from harness import OWN_ROW, require_promise, run_command, run_reproducer
from operator_support import CLOCK_MARK_DELAY_S, list_rejection_codes, run_muster, wait_for_database, wait_for_verdicts

ROW_COUNT = 30
EDIT_COUNT = 5
SCHEMA = f"""
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, counted int, version int NOT NULL DEFAULT 1);
CREATE INDEX lines_warehouse_index ON lines (owner_id);
INSERT INTO lines (id, owner_id) SELECT n, 1 FROM generate_series(1, {ROW_COUNT}) n;
ANALYZE;
"""
QUERIES = {"my_lines": "SELECT id, counted, version FROM lines WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"record_line": f"UPDATE lines SET counted = :counted, version = version + 1 {OWN_ROW} AND version = :version"}


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, QUERIES, MUTATIONS)
    database, dump_path = cluster.database, cluster.directory / "dump"
    device = cluster.open_device("my_lines")
    other_device = cluster.open_device("my_lines", token=cluster.create_token(1, "colleague"))
    time.sleep(CLOCK_MARK_DELAY_S)
    run_command(database.binary_directory / "pg_dump", "-Fc", "-d", database.url, "-f", dump_path)
    for index in range(1, EDIT_COUNT + 1):
        for writer, row_id in ((device, index), (other_device, EDIT_COUNT + index)):
            writer.run_mutation("record_line", id=row_id, counted=7, version=1)
            writer.wait_until_settled()
    device.set_online(False)

    node.stop()
    run_command(database.binary_directory / "pg_restore", "--clean", "--if-exists", "-d", database.url, dump_path)
    if not has_trigger:
        cluster.run_sql("ANALYZE")
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    cluster.wait_for_value("SELECT count(counted) FROM lines", EDIT_COUNT)
    device.set_online(True)
    wait_for_database(cluster, device)
    wait_for_verdicts(device)
    rejections = list_rejection_codes(device)
    require_promise(not rejections, f"{len(rejections)} of {EDIT_COUNT} confirmed edits of rows that nobody else wrote were rejected: {set(rejections)}")


run_reproducer(check)
