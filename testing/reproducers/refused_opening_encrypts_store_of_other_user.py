"""An opening that is refused with `subject_mismatch` does not encrypt the owner's plain store with the refused user's key.

Control: user 2 is refused too, but passes no key.
"""

import subprocess

from harness import poll_until, require_promise, run_reproducer

OWNER_KEY, OTHER_KEY = "11" * 32, "22" * 32


def open_store(device, token, *options):
    """Opens and closes the store of `device` offline. Returns the error output, which is empty after a success."""
    command = ["muster", "device", "--store", device.store_path, "--url", device.cluster.nodes[0].url, "--token", token, "--offline", *options]
    result = subprocess.run(list(map(str, command)), input="", capture_output=True, text=True, timeout=60, check=False)
    return " ".join(result.stderr.split()).rpartition(str(device.store_path))[2] if result.returncode else ""


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("next_tickets")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="unsent")
    device.stop()

    refusal = open_store(device, cluster.create_token(2), *(["--encryption-key", OTHER_KEY] if has_trigger else []))
    assert "user1" in refusal and "user2" in refusal, f"expected a subject mismatch, got {refusal!r}"

    errors = [open_store(device, device.token), open_store(device, device.token, "--encryption-key", OWNER_KEY)]
    require_promise(not any(errors), f"after the refused opening, the owner's openings without a key and with their own key fail{errors[0]}{errors[1]}")
    device.start("--encryption-key", OWNER_KEY)
    require_promise(poll_until(lambda: cluster.run_sql("SELECT title FROM tickets WHERE id = 1") == "unsent", 30), "the saved write was not applied")


run_reproducer(check)
