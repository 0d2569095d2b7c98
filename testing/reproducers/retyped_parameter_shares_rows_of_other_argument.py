"""Two arguments that were equal before a deployment changed their parameter's type never show each other's rows.

Their shared query fails, and new subscriptions get their own rows.
"007" and "7" are one `integer` and two `text` values. Control: the second argument is "8".
"""

from clients_support import poll_until
from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, number int NOT NULL, code text NOT NULL);
INSERT INTO parts VALUES (1, 1, 7, '007'), (2, 1, 7, '7'), (3, 1, 8, '8');
"""
QUERY = "SELECT id FROM parts WHERE owner_id = :auth_owner_id AND {} = :code ORDER BY id"


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, {"parts_by_code": QUERY.format("number")}, {})
    device = cluster.open_device()
    code, expected = ("7", [2]) if has_trigger else ("8", [3])

    def get_ids(argument):
        results = [result for result in device.list_results("parts_by_code") if result["args"]["code"] == argument]
        return results and results[-1]["status"] == "current" and [row["id"] for row in results[-1]["rows"]]

    def has_new_catalog():
        node.proxy.cut_connections()
        return poll_until(lambda: get_ids("007") == [1] or device.last_results["parts_by_code"]["status"] == "error", 3)

    for argument in ("007", code):
        device.subscribe("parts_by_code", code=argument)
    wait_until(lambda: get_ids("007") == [1, 2] and get_ids(code), "both results are current")
    directory = cluster.write_application({"parts_by_code": QUERY.format("code")}, {})
    run_command("muster", "deploy", directory, "--keep-old", "--database-url", cluster.database.url)
    wait_until(has_new_catalog, "the device has the new catalog")
    device.get_status()
    require_promise(get_ids(code) in (False, expected), f"code {code} is current with the ids {get_ids(code)}; expected {expected}")
    for op in ("unsubscribe", "subscribe"):
        for argument in ("007", code):
            device.send_request(op, query="parts_by_code", args={"code": argument})
    wait_until(lambda: (get_ids("007"), get_ids(code)) == ([1], expected), "each argument has its own rows")


run_reproducer(check)
