"""A device that has reached a disk quota uses its reserve for a write, as it does on a full disk.

A quota needs root, so a preloaded library turns the ENOSPC of a full tmpfs into EDQUOT. It needs `cc`.

Control: the error stays ENOSPC.
"""

from harness import require_promise, run_command, run_reproducer
from offline_support import SmallDisk

QUOTA_LIBRARY = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int descriptor, const void *bytes, size_t size, long offset) {
    ssize_t result = syscall(SYS_pwrite64, descriptor, bytes, size, offset);
    if (result < 0 && errno == ENOSPC) errno = EDQUOT;
    return result;
}
"""


def check(cluster, has_trigger):
    cluster.start()
    library_path, disk = cluster.directory / "quota.so", SmallDisk(cluster)
    run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path, input=QUOTA_LIBRARY)
    if has_trigger:
        disk.wrapper += ["env", f"LD_PRELOAD={library_path}"]
    device = disk.open_device("next_tickets")
    disk.fill_disk()
    reply = device.try_request("mutate", mutation="rename_ticket", args={"id": 1, "title": "edited"})
    require_promise(reply.get("ok"), f"with an unused reserve, mutate answered {reply}")


run_reproducer(check)
