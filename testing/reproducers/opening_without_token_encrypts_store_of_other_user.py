"""P1: an opening with another user's key and no token does not lock the owner out of their plain store.

Control: that opening has the other user's token, and is refused.
"""

import subprocess

from harness import require_promise, run_reproducer


def open_store(device, *options):
    """Opens and closes the store of `device` offline. Returns whether that has succeeded."""
    command = ["muster", "device", "--store", device.store_path, "--url", device.cluster.nodes[0].url, "--offline", *options]
    return subprocess.run(list(map(str, command)), input="", capture_output=True, text=True, timeout=60, check=False).returncode == 0


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("next_tickets")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="unsent")
    device.stop()
    open_store(device, "--encryption-key", "22" * 32, *([] if has_trigger else ["--token", cluster.create_token(2)]))
    require_promise(open_store(device, "--token", device.token), "the owner cannot open the store")


run_reproducer(check, known_failure="the owner cannot open the store")
