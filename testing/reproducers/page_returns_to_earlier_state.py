"""ST2, B1: a query with `LIMIT :count` never moves to an earlier state of the database.

A page of 20 opens on the stored 100 rows. A page of 10 opens and closes. After a reassignment, the page of 20 reopens offline.
Control: no page of 10 is opened.
"""

from harness import require_promise, run_reproducer, wait_until


def get_page(device, row_count):
    return next((result for result in reversed(device.list_results("page")) if result["args"]["row_count"] == row_count), None)


def check(cluster, has_trigger):
    cluster.start(queries={"page": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT :row_count"})
    device = cluster.open_device()
    device.subscribe("page", row_count=50)
    device.wait_until_settled()
    device.unsubscribe("page")
    device.set_online(False)
    device.subscribe("page", row_count=20)
    device.set_online(True)
    device.wait_until_settled()
    if has_trigger:
        device.send_request("subscribe", query="page", args={"row_count": 10})
        wait_until(lambda: (get_page(device, 10) or {}).get("status") == "current", "the page of 10 is current")
        device.send_request("unsubscribe", query="page", args={"row_count": 10})
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    wait_until(lambda: int(get_page(device, 20)["rows"][0]["id"]) == 2, "ticket 1 has left the page of 20")
    device.restart("--offline")
    device.wait_until_idle()
    result = get_page(device, 20)
    ids = [int(row["id"]) for row in result["rows"]]
    require_promise(1 not in ids, f"ticket 1 had left the page of 20, and is back after a restart: {result['status']} {ids}")


run_reproducer(check)
