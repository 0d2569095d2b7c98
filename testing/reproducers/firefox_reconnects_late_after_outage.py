"""P4: a list in Firefox is current within 30 s of the end of an outage.

The node refuses every connection until two attempts are 23 s apart, or for 100 s. Firefox delays each WebSocket to a URL that
has failed, by 1.5 times the previous delay and up to 60 s. Control: that delay is turned off in Firefox's preferences.
"""

import itertools
import time

from clients_support import poll_until
from firefox_support import Firefox, FirefoxTab
from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer

ATTEMPT_INTERVAL_S = 23
OUTAGE_DURATION_MAX_S = 100


def check(cluster, has_trigger):
    proxy = cluster.start().proxy
    tab = FirefoxTab(Firefox(cluster, {"network.websocket.delay-failed-reconnects": has_trigger}))
    tab.open_client()
    tab.subscribe("next_tickets")
    tab.wait_for_status("next_tickets", "current")
    attempt_times, serve_connection, is_reachable = [time.monotonic()] * 2, proxy.serve_connection, False

    def serve_if_reachable(client):
        if is_reachable:
            serve_connection(client)
        else:
            client.close()
            attempt_times.append(time.monotonic())

    proxy.serve_connection = serve_if_reachable

    def has_long_interval():
        proxy.cut_connections()
        return any(later - earlier > ATTEMPT_INTERVAL_S for earlier, later in itertools.pairwise(attempt_times))

    poll_until(has_long_interval, OUTAGE_DURATION_MAX_S)
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    # Firefox repeats a request at once after a reset.
    time.sleep(0.5)
    is_reachable, start_time = True, time.monotonic()
    tab.evaluate_expression("client.setOnline(true)")
    tab.wait_for_status("next_tickets", "current", 90)
    delay_s = time.monotonic() - start_time
    message = f"the list was current {delay_s:.0f} s after an outage of {start_time - attempt_times[0]:.0f} s"
    require_promise(delay_s <= SETTLE_TIMEOUT_S, message)
    return message


run_reproducer(check)
