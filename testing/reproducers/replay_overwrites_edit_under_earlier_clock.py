"""A replay overwrites no edit that followed `muster restore`, also if the restored server's clock is 20 s behind. It needs `cc`.

Control: the restored server has the correct time.
"""

import os
import shutil
import time
from unittest import mock

from harness import require_promise, run_command, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, run_muster, wait_for_database

CLOCK_OFFSET_S = 20
LIBRARY_SOURCE = f"""
#include <sys/time.h>
#include <time.h>
int gettimeofday(struct timeval *restrict result, void *restrict zone) {{
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    result->tv_sec = now.tv_sec - {CLOCK_OFFSET_S};
    result->tv_usec = now.tv_nsec / 1000;
    return 0;
}}
time_t time(time_t *result) {{
    struct timeval now;
    gettimeofday(&now, 0);
    return result ? *result = now.tv_sec : now.tv_sec;
}}"""
TITLE_SQL = "SELECT title FROM tickets WHERE id = 1"


def check(cluster, has_trigger):
    library_path = cluster.directory / "clock.so"
    run_command("cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path, input=LIBRARY_SOURCE)
    node = cluster.start()
    device = cluster.open_device("all_tickets")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("rename_ticket", id=1, title="lost")
    device.wait_until_settled()
    decided_at = time.monotonic()
    device.set_online(False)

    node.stop()
    cluster.database.stop("immediate")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", backup_directory, cluster.database.directory)
    with mock.patch.dict(os.environ, {"LD_PRELOAD": str(library_path)} if has_trigger else {}):
        cluster.database.start()
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    cluster.run_sql("UPDATE tickets SET title = 'office' WHERE id = 1")
    assert time.monotonic() - decided_at < CLOCK_OFFSET_S - 2, "the restore took longer than CLOCK_OFFSET_S"
    device.set_online(True)
    if has_trigger:
        device.wait_until_blocked()
        assert device.get_status()["blocked_write"]["code"] == "restore_not_declared"
        time.sleep(max(decided_at + CLOCK_OFFSET_S + 1 - time.monotonic(), 0))
        run_muster(cluster, "restore", "--no-revocations")
    wait_for_database(cluster, device)
    title = cluster.run_sql(TITLE_SQL)
    require_promise(title == "office", f"the replay overwrote an edit made after the restore: the title is {title!r}, "
                                       f"and the rejections are {list_rejection_codes(device)}")
    return str(list_rejection_codes(device))


run_reproducer(check)
