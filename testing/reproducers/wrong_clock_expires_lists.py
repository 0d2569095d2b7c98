"""A device runs offline for one minute with its wall clock reset to the past, as after a discharged
battery. A list that was closed just before still has its rows and its pending edit one minute after the next
opening with a correct clock. It takes about 130 s, and needs `cc`.

Control: the clock is correct throughout.
"""

import time

from harness import require_promise, run_command, run_reproducer
from offline_support import format_result

FIRST_MAINTENANCE_DELAY_S = 60
CLOCK_LIBRARY = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (clock_id == CLOCK_REALTIME) time->tv_sec -= 365 * 86400;
    return result;
}
"""


def check(cluster, has_trigger):
    cluster.start()
    library_path = cluster.directory / "clock.so"
    run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path, input=CLOCK_LIBRARY)
    device = cluster.open_device("next_tickets")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="edited")
    expected_rows = device.get_rows("next_tickets")
    device.unsubscribe("next_tickets")
    command = device.get_command()
    for wrapper in (["env", f"LD_PRELOAD={library_path}"] if has_trigger else [], []):
        device.get_command = lambda: [*wrapper, *command]
        device.restart("--offline")
        time.sleep(FIRST_MAINTENANCE_DELAY_S + 2)
    device.subscribe("next_tickets")
    require_promise(device.get_rows("next_tickets") == expected_rows,
                    f"expected the 5 stored rows, got {format_result(device.last_results['next_tickets'])}")


run_reproducer(check)
