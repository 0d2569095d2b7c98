"""After a restore from a dump and then `pg_upgrade`, a replay overwrites no later write, and an uncontested one comes back.

`pg_upgrade` creates every primary key again, and keeps the rows' transaction ids.
Control: no upgrade.
"""

import os
import time

from harness import Postgres, create_data_directory, require_promise, run_command, run_reproducer
from operator_support import CLOCK_MARK_DELAY_S, list_rejection_codes, run_muster, wait_for_verdicts


def upgrade_database(cluster):
    old = cluster.database
    has_checksums = cluster.run_sql("SHOW data_checksums") == "on"
    # pg_upgrade refuses a slot that has not consumed all the WAL.
    cluster.wait_for_value("SELECT count(*) FROM pg_replication_slots WHERE active", 0)
    cluster.run_sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    old.stop()
    new = Postgres(cluster.stack, cluster.directory / "upgraded", os.environ["MUSTER_NEWEST_POSTGRES_BIN"], old.port)
    new.initialize("--data-checksums" if has_checksums else "--no-data-checksums")
    work_directory = cluster.directory / "work"
    create_data_directory(work_directory)
    new.run_tool("pg_upgrade", "-U", "postgres", "-b", old.binary_directory, "-B", new.binary_directory, "-d", old.directory,
                 "-D", new.directory, "-p", old.port, "-P", old.port, "--no-sync", cwd=work_directory)
    new.start()
    cluster.database = new


def check(cluster, has_trigger):
    node = cluster.start()
    database, dump_path = cluster.database, cluster.directory / "dump"
    device = cluster.open_device("all_tickets")
    time.sleep(CLOCK_MARK_DELAY_S)
    run_command(database.binary_directory / "pg_dump", "-Fc", "-d", database.url, "-f", dump_path)
    for ticket_id in (1, 2):
        device.run_mutation("rename_ticket", id=ticket_id, title="before_restore")
    device.wait_until_settled()
    device.set_online(False)

    node.stop()
    run_command(database.binary_directory / "pg_restore", "--clean", "--if-exists", "-d", database.url, dump_path)
    run_muster(cluster, "restore", "--no-revocations")
    cluster.run_sql("UPDATE tickets SET title = 'after_restore' WHERE id = 1")
    if has_trigger:
        upgrade_database(cluster)
    node.start()
    device.set_online(True)
    wait_for_verdicts(device)
    titles = cluster.run_sql("SELECT title FROM tickets WHERE id <= 2 ORDER BY id").split()
    require_promise(titles == ["after_restore", "before_restore"], f"the titles are {titles}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
