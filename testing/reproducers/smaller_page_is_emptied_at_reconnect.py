"""B1, P2, P3: a page that is shown offline keeps its rows and its pending edit when the device reconnects.

The store has the first 100 rows of a `LIMIT :count` query, and the application opens a page of 20 without a connection.
Control: the page has 30 rows.
"""

from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    cluster.start(queries={"page": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT :row_count"})
    device = cluster.open_device()
    device.subscribe("page", row_count=50)
    device.wait_until_settled()
    device.unsubscribe("page")
    device.restart("--offline")
    row_count = 20 if has_trigger else 30
    device.subscribe("page", row_count=row_count)
    device.run_mutation("rename_ticket", id=1, title="edited")
    if len(device.get_rows("page")) != row_count:
        return "the page is not shown offline"
    start_index = len(device.events)
    device.set_online(True)
    device.wait_until_settled()
    results = [(result["status"], len(result["rows"])) for result in device.list_results("page", start_index)]
    require_promise(all(count == row_count for _, count in results), f"a page of {row_count} shown rows became {results} at the reconnect")


run_reproducer(check)
