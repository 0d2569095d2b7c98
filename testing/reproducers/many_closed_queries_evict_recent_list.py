"""ST11: offline, a restarted device shows any query and arguments that it had within 7 days.

A user opens the list of next tickets, types 1,000 searches, and opens that list once more. The application then runs twice
for a minute on another screen. Offline, the list that was used last must still have its rows. It takes about 140 s.

Control: the user types 900 searches.
"""

import time

from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until
from stress_support import count_current_results

FIRST_MAINTENANCE_DELAY_S, BATCH_SEARCH_COUNT = 60, 100
QUERIES = TICKET_QUERIES | {"search": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id AND title = :title ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA, QUERIES)
    device = cluster.open_device("next_tickets")
    device.unsubscribe("next_tickets")
    for start_index in range(0, 1000 if has_trigger else 900, BATCH_SEARCH_COUNT):
        searches = [{"title": str(index)} for index in range(start_index, start_index + BATCH_SEARCH_COUNT)]
        for arguments in searches:
            device.send_request("subscribe", query="search", args=arguments)
        wait_until(lambda: count_current_results(device, "search") == start_index + BATCH_SEARCH_COUNT, "the searches are current")
        for arguments in searches:
            device.send_request("unsubscribe", query="search", args=arguments)
    device.subscribe("next_tickets")
    device.wait_until_settled("next_tickets")
    expected_rows = device.get_rows("next_tickets")
    device.unsubscribe("next_tickets")
    for _ in range(2):
        device.restart("--offline")
        time.sleep(FIRST_MAINTENANCE_DELAY_S + 3)
    device.subscribe("next_tickets")
    result = device.last_results["next_tickets"]
    require_promise(result["rows"] == expected_rows, f"the list that was used last, two minutes ago, is {result['status']} with {len(result['rows'])} of 5 rows")


run_reproducer(check)
