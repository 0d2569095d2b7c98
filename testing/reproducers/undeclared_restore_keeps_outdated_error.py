"""While a restore is undeclared, a device that has lost a write drops the error "does not exist" for a table that exists again.

`pg_restore --clean` drops the table under the running node and loads it again. docs/database-identity.md says that the
device's lists are then `stale`. The script drops the table in a separate step, so that the device always sees its absence.

Control: the device has lost no write.
"""

import time

from harness import SETTLE_TIMEOUT_S, poll_until, require_promise, run_command, run_reproducer
from operator_support import CLOCK_MARK_DELAY_S


def check(cluster, has_trigger):
    cluster.start()
    database, dump_path = cluster.database, cluster.directory / "dump"
    device = cluster.open_device("all_tickets")
    time.sleep(CLOCK_MARK_DELAY_S)
    run_command(database.binary_directory / "pg_dump", "-Fc", "-d", database.url, "-f", dump_path)
    if has_trigger:
        device.run_mutation("rename_ticket", id=1, title="lost")
        device.wait_until_settled()
    cluster.run_sql("DROP TABLE tickets")
    device.wait_for_status("all_tickets", "error")
    run_command(database.binary_directory / "pg_restore", "--clean", "--if-exists", "-d", database.url, dump_path)
    assert cluster.run_sql("SELECT count(*) FROM tickets") == "60"
    has_recovered = poll_until(lambda: device.last_results["all_tickets"]["status"] != "error", SETTLE_TIMEOUT_S)
    require_promise(has_recovered, f"{SETTLE_TIMEOUT_S} s after the table was restored, {device.find_difference('all_tickets')}")


run_reproducer(check)
