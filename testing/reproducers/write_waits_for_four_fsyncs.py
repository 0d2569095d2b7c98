"""A write is shown after one fsync, and its reply follows the others. It needs `cc`.

Control: the further fsyncs return at once.
"""

import json

from harness import require_promise, run_command, run_reproducer
from stress_support import poll_until

TIMEOUT_S = 60
FSYNC_LIBRARY = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    static int call_count;
    if (access(FAULT_PATH, F_OK) != 0) call_count = 0;
    else if (call_count++ > 0) while (access(FAULT_PATH, F_OK) == 0) usleep(10000);
    return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def check(cluster, has_trigger):
    cluster.start()
    library_path, fault_path = cluster.directory / "fsync.so", cluster.directory / "fault"
    run_command("cc", "-shared", "-fPIC", f'-DFAULT_PATH="{fault_path}"', "-x", "c", "-", "-o", library_path, input=FSYNC_LIBRARY)
    device = cluster.open_device("all_tickets")
    command = device.get_command()
    device.get_command = lambda: ["env", f"LD_PRELOAD={library_path}", *command]
    device.restart()
    device.run_mutation("add_quantity", id=1, amount=1)
    device.wait_until_settled()
    device.set_online(False)
    # The first follows a verdict, and the second a write.
    for quantity in [2, 3]:
        if has_trigger:
            fault_path.touch()
        request = {"id": 1, "op": "mutate", "mutation": "add_quantity", "args": {"id": 1, "amount": 1}}
        print(json.dumps(request), file=device.process.stdin, flush=True)

        def is_shown(expected=quantity):
            return any(row["id"] == 1 and row["quantity"] == expected for row in device.last_results["all_tickets"]["rows"])

        require_promise(poll_until(is_shown, TIMEOUT_S), f"the quantity {quantity} is not shown after one fsync")
        require_promise(not has_trigger or device.replies.empty(), "the reply has preceded the copy of the write out of the WAL")
        fault_path.unlink(missing_ok=True)
        assert device.replies.get().get("ok")


run_reproducer(check)
