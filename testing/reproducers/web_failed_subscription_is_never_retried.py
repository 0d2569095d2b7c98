"""A web query that was subscribed while the token lacked its claim must get its rows after `setToken` supplies it.

A later subscription in the same tab joins the failed one. Control: the query is subscribed after `setToken`.
"""


from clients_support import Browser, poll_until
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE parts (id int PRIMARY KEY, depot_id int NOT NULL);
CREATE INDEX ON parts (depot_id);
INSERT INTO parts VALUES (1, 7), (2, 7);
"""
QUERIES = {**TICKET_QUERIES, "depot_parts": "SELECT id FROM parts WHERE depot_id = :auth_depot_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES)
    tab = Browser(cluster).open_client("all_tickets", catalog=cluster.export_catalog().read_text())
    if has_trigger:
        tab.subscribe("depot_parts")
        tab.wait_for_status("depot_parts", "error")
    tab.call_function("client.setToken", cluster.create_token(1, extra_claims=["--claim", "depot_id=7"]))
    tab.subscribe("depot_parts")
    poll_until(lambda: tab.get_result("depot_parts")["status"] == "current", 35)
    result = tab.get_result("depot_parts")
    require_promise(result["status"] == "current" and len(result["rows"]) == 2,
                    f"35 s after setToken, connection is {tab.get_status()['connection']} and depot_parts is {result['status']} "
                    f"with {len(result['rows'])} of 2 rows: {result.get('error')}")


run_reproducer(check)
