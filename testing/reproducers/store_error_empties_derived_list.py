"""A failed write to the device's store, during an update of a large set, leaves the set's derived lists their rows.

RLIMIT_FSIZE makes the store's writes fail for 4 s, as a disk with I/O errors does.

Control: no write fails.
"""

import resource
import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Device, require_promise, run_reproducer

QUERIES = {"all_tickets": TICKET_QUERIES["all_tickets"], "ticket_search": "SELECT id, title FROM all_tickets WHERE id <= 5 ORDER BY id"}


class FileSizeTolerantDevice(Device):
    def get_command(self):
        """With SIGXFSZ ignored, a write beyond the limit returns an error."""
        return ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", *super().get_command()]


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA.replace("1, 60", "1, 12000"), QUERIES, TICKET_MUTATIONS)
    device = FileSizeTolerantDevice(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("ticket_search")
    device.wait_for_status("ticket_search", "current")
    device.wait_until_idle()
    start_index = len(device.events)
    if has_trigger:
        resource.prlimit(device.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    cluster.run_sql("UPDATE tickets SET title = 'edited' WHERE id = 9000")
    time.sleep(4)
    device.set_online(False)
    resource.prlimit(device.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    time.sleep(10)
    history = [(result["status"], len(result["rows"])) for result in device.list_results("ticket_search", start_index)]
    require_promise(all(row_count == 5 for _, row_count in history),
                    f"expected 5 rows throughout, got (status, row count) {history[:6]}; 10 s after the fault ended, the list is {history[-1:]}")


run_reproducer(check)
