"""Runs copies of a device's store while reads fail or an fsync kills the process."""

import itertools
import json
import shutil
import subprocess
from contextlib import suppress

from harness import Device, run_command, wait_until

FAULT_LIBRARY = """
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic long read_count, sync_count, is_sector_rewritten;
static long get_setting(const char *name) { return getenv(name) ? atol(getenv(name)) : 0; }
static int has_bad_sector(int descriptor, size_t size, off_t offset, int is_write) {
    struct stat status;
    long sector_offset = get_setting("BAD_OFFSET");
    return !is_sector_rewritten && offset <= sector_offset && sector_offset < offset + (long)size
        && !fstat(descriptor, &status) && (long)status.st_ino == get_setting("BAD_INODE") && (is_write || sector_offset < status.st_size);
}
ssize_t pread64(int descriptor, void *bytes, size_t size, off_t offset) {
    long index = ++read_count - get_setting("FIRST_FAILING_READ");
    if ((index < 0 || index >= get_setting("FAILING_READ_COUNT")) && !has_bad_sector(descriptor, size, offset, 0))
        return syscall(SYS_pread64, descriptor, bytes, size, offset);
    write(2, "injected EIO", 12);
    errno = EIO;
    return -1;
}
ssize_t pwrite64(int descriptor, const void *bytes, size_t size, off_t offset) {
    if (has_bad_sector(descriptor, size, offset, 1)) is_sector_rewritten = 1;
    return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
int fsync(int descriptor) {
    if (++sync_count == get_setting("FATAL_SYNC_NUMBER")) kill(getpid(), SIGKILL);
    return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def list_files(device):
    return sorted(device.store_path.parent.glob(f"{device.store_path.name}*"))


def has_text(device, text):
    for path in list_files(device):
        with suppress(FileNotFoundError):
            if text.encode() in path.read_bytes():
                return True
    return False


def iterate_copies(original):
    """Yields stopped devices, each with a copy of the store of `original`, which is deleted afterwards."""
    while True:
        device = Device(original.cluster, original.owner_id, original.token)
        for path in list_files(original):
            shutil.copy(path, path.with_name(path.name.replace(original.store_path.name, device.store_path.name)))
        yield device
        for path in list_files(device):
            path.unlink()


def create_faulty_command(device, **settings):
    """`settings` are the environment variables of `FAULT_LIBRARY`."""
    library_path = device.cluster.directory / "fault.so"
    if not library_path.exists():
        run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path, input=FAULT_LIBRARY)
    variables = [f"{name}={value}" for name, value in settings.items()]
    return list(map(str, ["env", f"LD_PRELOAD={library_path}", *variables, *device.get_command()]))


def start_with_faults(device, **settings):
    command = create_faulty_command(device, **settings)
    device.get_command = lambda: command
    device.start()
    del device.get_command


def iterate_read_failures(original, request, has_trigger):
    """Yields a description and a copy of `original` that has run `request` offline while reads failed from the n-th on, for each n.

    Three failures exhaust the attempts of one read.
    """
    for failure_count in [3, 1_000_000] if has_trigger else [0]:
        for read_number, device in enumerate(iterate_copies(original), start=1):
            command = create_faulty_command(device, FIRST_FAILING_READ=read_number, FAILING_READ_COUNT=failure_count)
            result = subprocess.run([*command, "--offline"], input=json.dumps(request) + "\n", capture_output=True, text=True, timeout=60, check=False)
            yield f"up to {failure_count} failures from read {read_number} on", device
            if "injected EIO" not in result.stderr:
                assert read_number > 1 or not has_trigger, "no read has failed"
                break


def iterate_crashes(original, secret, has_trigger):
    """Yields n and a copy of `original` that was killed at its n-th fsync, for each n until its files lack `secret`."""
    for sync_number, device in zip(itertools.count(1), iterate_copies(original)):
        start_with_faults(device, FATAL_SYNC_NUMBER=sync_number if has_trigger else 0)
        wait_until(lambda device=device: device.process.poll() is not None or not has_text(device, secret), "the device is killed or erased")
        has_survived = device.try_request("get_status").get("ok")
        device.stop()
        yield sync_number, device
        if has_survived:
            assert sync_number > 1 or not has_trigger, "no fsync was fatal"
            return
