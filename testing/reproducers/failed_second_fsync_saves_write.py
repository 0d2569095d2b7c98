"""A request's reply says whether it is saved if the disk starts to report errors at its second fsync, also after a crash.

The first fsync is that of the transaction, and the second that of its copy out of the WAL. It needs `cc`.

Control: the errors start at the first fsync.
"""

from harness import require_promise, run_command, run_reproducer

FSYNC_LIBRARY = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    static int call_count;
    if (access(FAULT_PATH, F_OK) == 0 && call_count++ >= SUCCESS_COUNT) return errno = EIO, -1;
    return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def check(cluster, has_trigger):
    cluster.start()
    library_path, fault_path = cluster.directory / "fsync.so", cluster.directory / "fault"
    run_command("cc", "-shared", "-fPIC", f'-DFAULT_PATH="{fault_path}"', f"-DSUCCESS_COUNT={int(has_trigger)}",
                "-x", "c", "-", "-o", library_path, input=FSYNC_LIBRARY)
    device = cluster.open_device("next_tickets")
    command = device.get_command()
    device.get_command = lambda: ["env", f"LD_PRELOAD={library_path}", *command]
    device.restart("--offline")
    device.run_mutation("add_quantity", id=1, amount=1)
    fault_path.touch()
    reply = device.try_request("mutate", mutation="add_quantity", args={"id": 1, "amount": 10})
    device.stop()
    fault_path.unlink()
    device.start()
    device.wait_until_settled()
    quantity, expected = cluster.run_sql("SELECT quantity FROM tickets WHERE id = 1"), "11" if reply.get("ok") else "1"
    require_promise(quantity == expected, f"mutate answered {reply}, and the quantity is {quantity}; expected {expected}")

    device.restart("--offline")
    mutation_id = device.send_request("mutate", mutation="add_quantity", args={"id": 2, "amount": 1})["mutation_id"]
    fault_path.touch()
    reply = device.try_request("discard_write", mutation_id=mutation_id)
    assert bool(reply.get("ok")) == has_trigger, reply
    device.stop()
    fault_path.unlink()
    device.start()
    device.wait_until_settled()
    require_promise(bool(device.get_rejections()) == has_trigger, f"discard_write answered {reply}, and the reports are {device.get_rejections()}")


run_reproducer(check)
