"""A `mutate` that fails because its fsync fails and the file system becomes read-only has saved nothing, or says that it may have. It needs `cc`.

Control: the file system stays writable.
"""

import signal

from harness import require_promise, run_command, run_reproducer

FAULT_LIBRARY = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_failed;
int fsync(int descriptor) {
    /* The previous write has synced the header of the WAL, so the first call is for the commit. */
    if (access(FAULT_PATH, F_OK) == 0) return has_failed = 1, errno = EIO, -1;
    return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }
#define CHANGE_FILE(...) (has_failed && BECOMES_READ_ONLY ? (errno = EROFS, -1) : syscall(__VA_ARGS__))
ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    return CHANGE_FILE(SYS_pwrite64, descriptor, buffer, size, offset);
}
int ftruncate64(int descriptor, off64_t size) { return CHANGE_FILE(SYS_ftruncate, descriptor, size); }
int unlink(const char *path) { return CHANGE_FILE(SYS_unlinkat, AT_FDCWD, path, 0); }
"""


def check(cluster, has_trigger):
    cluster.start()
    library_path, fault_path = cluster.directory / "fault.so", cluster.directory / "fault"
    run_command("cc", "-shared", "-fPIC", f'-DFAULT_PATH="{fault_path}"', f"-DBECOMES_READ_ONLY={int(has_trigger)}",
                "-x", "c", "-", "-o", library_path, input=FAULT_LIBRARY)
    device = cluster.open_device("next_tickets")
    command = device.get_command()
    device.get_command = lambda: ["env", f"LD_PRELOAD={library_path}", *command]
    device.restart("--offline")
    device.run_mutation("add_quantity", id=1, amount=1)
    fault_path.touch()
    code = device.try_request("mutate", mutation="add_quantity", args={"id": 1, "amount": 10})["error"]["code"]
    device.stop(signal.SIGTERM)
    fault_path.unlink()
    device.start()
    device.wait_until_settled()
    quantity = cluster.run_sql("SELECT quantity FROM tickets WHERE id = 1")
    require_promise(quantity == "1" or code == "write_outcome_unknown", f"mutate failed with {code}, and its write was applied")


run_reproducer(check)
