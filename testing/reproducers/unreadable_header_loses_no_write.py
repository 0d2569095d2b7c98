"""P1, P2: if the opening cannot read `STORE-confirmed`, the list is `loading` and not empty, and the pending write is applied.

Control: no read fails.
"""

import signal
from pathlib import Path

from harness import require_promise, run_reproducer
from store_fault_support import start_with_faults


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="edited")
    device.stop(signal.SIGTERM)
    start_index, device.options = len(device.events), ("--offline",)
    start_with_faults(device, BAD_INODE=Path(f"{device.store_path}-confirmed").stat().st_ino, BAD_OFFSET=0 if has_trigger else -1)
    device.wait_until_idle()
    assert device.last_results["all_tickets"]["status"] == ("loading" if has_trigger else "stale"), device.last_results
    device.set_online(True)
    device.wait_until_settled()
    for result in device.list_results("all_tickets", start_index):
        is_right = len(result["rows"]) == 60 and result["rows"][0]["title"] == "edited"
        require_promise(is_right or result["status"] == "loading", f"the list is {result['status']} with {len(result['rows'])} rows")
    device.assert_no_rejection()


run_reproducer(check)
