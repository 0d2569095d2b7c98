"""QU8: offline, `LIMIT :count` has its 20 rows if the store has the first 100 rows of that query.

Control: the device asks for 30 rows.
"""

from harness import require_promise, run_reproducer
from results_finds_support import OWN


def check_page(cluster, has_trigger):
    cluster.start(queries={"ticket_page": f"SELECT id, title FROM tickets WHERE {OWN} ORDER BY id LIMIT :row_count"})
    device = cluster.open_device()
    device.subscribe("ticket_page", row_count=50)
    device.wait_until_settled()
    device.set_online(False)
    device.unsubscribe("ticket_page")
    row_count = 20 if has_trigger else 30
    device.subscribe("ticket_page", row_count=row_count)
    device.wait_until_idle()
    result = device.last_results["ticket_page"]
    require_promise(len(result["rows"]) == row_count, f"after a page of 50, one of {row_count} is {result['status']} with {len(result['rows'])} rows")


run_reproducer(check_page)
