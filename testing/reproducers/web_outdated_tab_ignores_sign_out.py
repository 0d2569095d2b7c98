"""A background tab of the previous application version must hide its rows when the user signs out in an updated tab.

Control: both tabs have the same catalog.
"""

from clients_support import Browser, poll_until
from harness import TICKET_QUERIES, require_promise, run_reproducer


def check(cluster, has_trigger):
    cluster.start()
    browser = Browser(cluster)
    background_tab = browser.open_client("next_tickets", catalog=cluster.export_catalog().read_text())
    background_tab.set_frozen(True)
    if has_trigger:
        cluster.deploy_application({**TICKET_QUERIES, "ticket_ids": "SELECT id FROM tickets WHERE owner_id = :auth_owner_id"})
    browser.open_client("next_tickets", catalog=cluster.export_catalog().read_text()).call_function("client.signOut")
    background_tab.set_frozen(False)
    poll_until(lambda: background_tab.get_result("next_tickets")["status"] == "hidden", 30)
    result = background_tab.get_result("next_tickets")
    require_promise(result["status"] == "hidden" and not result["rows"],
                    f"after the sign-out, the other tab's list is {result['status']} with {len(result['rows'])} rows: {result.get('error')}")
    background_tab.subscribe("all_tickets")
    status = background_tab.get_result("all_tickets")["status"]
    require_promise(status == "hidden", f"a query that is subscribed after the sign-out is {status}")


run_reproducer(check)
