"""A result stops being `current` while the device's disk stalls in an fsync. It needs `cc`.

Control: the fsync returns at once.
"""

import json
import time

from harness import require_promise, run_command, run_reproducer, wait_until
from stress_support import poll_until

TIMEOUT_S = 30
CURRENT_AGE_MAX_S = 5
FSYNC_LIBRARY = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    while (access(FAULT_PATH, F_OK) == 0) mkdir(FAULT_PATH ".reached", 0700), sleep(1);
    return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def check(cluster, has_trigger):
    cluster.start()
    library_path, fault_path = cluster.directory / "fsync.so", cluster.directory / "fault"
    run_command("cc", "-shared", "-fPIC", f'-DFAULT_PATH="{fault_path}"', "-x", "c", "-", "-o", library_path, input=FSYNC_LIBRARY)
    device = cluster.open_device("next_tickets")
    command = device.get_command()
    device.get_command = lambda: ["env", f"LD_PRELOAD={library_path}", *command]
    device.restart()

    def is_current():
        return device.last_results["next_tickets"]["status"] == "current"

    # On a busy machine, the result can become stale just before the stall.
    for _ in range(5):
        device.wait_until_settled(timeout_s=120)
        if has_trigger:
            fault_path.touch()
        request = {"id": 1, "op": "mutate", "mutation": "add_quantity", "args": {"id": 2, "amount": 1}}
        print(json.dumps(request), file=device.process.stdin, flush=True)
        if not has_trigger:
            break
        wait_until(fault_path.with_suffix(".reached").exists, "the fsync has stalled")
        if not poll_until(lambda: not is_current(), 2):
            break
        fault_path.unlink()
        device.replies.get()
        fault_path.with_suffix(".reached").rmdir()
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    require_promise(poll_until(lambda: not is_current() or 1 not in device.get_ids("next_tickets"), TIMEOUT_S),
                    f"the list is current {TIMEOUT_S} s after one of its rows was reassigned")
    # Until the update has this age, a confirmation from before it may make the old rows current again.
    time.sleep(CURRENT_AGE_MAX_S)
    start_index = len(device.list_results("next_tickets")) - 1
    fault_path.unlink(missing_ok=True)
    device.replies.get()
    require_promise(poll_until(lambda: is_current() and 1 not in device.get_ids("next_tickets"), TIMEOUT_S),
                    "the list does not become current after the stall")
    for result in device.list_results("next_tickets")[start_index:]:
        require_promise(result["status"] != "current" or all(row["id"] != 1 for row in result["rows"]),
                        "a result after the stall is current with the reassigned row")


run_reproducer(check)
