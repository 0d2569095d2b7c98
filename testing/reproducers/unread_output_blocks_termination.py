"""`muster device` exits on SIGTERM while its output is not read.

Control: the output is read.
"""

import json
import signal
import subprocess
import threading
import time

from clients_support import poll_until
from harness import TICKET_SCHEMA, Device, require_promise, run_reproducer, start_process


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA.replace("generate_series(1, 60)", "generate_series(1, 3000)"))
    process = start_process(cluster.stack, *Device(cluster, 1, cluster.create_token(1)).get_command(),
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    if not has_trigger:
        threading.Thread(target=process.stdout.read, daemon=True).start()
    print(json.dumps({"id": 1, "op": "subscribe", "query": "all_tickets", "args": {}}), file=process.stdin, flush=True)
    time.sleep(5)
    process.send_signal(signal.SIGTERM)
    require_promise(poll_until(lambda: process.poll() is not None, 20), "the process still runs 20 s after SIGTERM")


run_reproducer(check)
