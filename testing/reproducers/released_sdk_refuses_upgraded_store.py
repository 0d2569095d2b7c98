"""After an application rollback, the SDK of 0.2.0 refuses an upgraded store for its version, and loses nothing.

Control: this version has never opened the store, so the release opens it.
"""

import os
import subprocess
from unittest.mock import patch

from harness import Device, require_promise, run_reproducer


def check(cluster, has_trigger):
    with patch.dict(os.environ, PATH=f"{os.path.dirname(os.environ['MUSTER_RELEASE'])}:{os.environ['PATH']}"):
        node = cluster.start()
    device = Device(cluster, 1, cluster.create_token(1))
    release_command = [os.environ["MUSTER_RELEASE"], *map(str, device.get_command()[1:])]
    device.get_command = lambda: release_command
    device.start()
    device.subscribe("next_tickets")
    device.run_mutation("add_quantity", id=100_000, amount=1)
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("add_quantity", id=1, amount=1)
    if has_trigger:
        del device.get_command
        device.restart("--offline")
    device.run_mutation("add_quantity", id=1, amount=10)
    device.stop()

    rollback = subprocess.run([*release_command, "--offline"], input="", capture_output=True, text=True, check=False)
    is_refused = rollback.returncode != 0 and "format version" in rollback.stderr
    require_promise(is_refused == has_trigger, f"the release exited with {rollback.returncode}: {rollback.stderr}")
    node.stop()
    node.start()
    vars(device).pop("get_command", None)
    device.start("--offline")
    status = device.get_status()
    state = (device.get_ids("next_tickets"), status["pending_write_count"], status["rejection_count"])
    require_promise(state == ([1, 2, 3, 4, 5], 2, 1), f"the rows, pending writes and rejections are {state}")
    device.set_online(True)
    device.wait_until_settled()
    quantity = cluster.run_sql("SELECT quantity FROM tickets WHERE id = 1")
    require_promise(quantity == "11", f"the quantity is {quantity}; expected 11")
    return rollback.stderr.strip()


run_reproducer(check)
