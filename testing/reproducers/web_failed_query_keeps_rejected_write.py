"""P1: a rejected write is rolled back in a list that fails because a deployment has added a parameter, also after a takeover.

Control: the leading tab stays open.
"""

from clients_support import Browser, poll_until
from harness import TICKET_QUERIES, require_promise, run_reproducer, wait_until
from offline_support import deploy_queries


def check(cluster, has_trigger):
    node = cluster.start()
    browser = Browser(cluster)
    leading_tab, tab = browser.open_client("next_tickets"), browser.open_client("next_tickets")
    deploy_queries(cluster, {name: sql.replace("ORDER BY", "AND quantity >= :quantity ORDER BY") for name, sql in TICKET_QUERIES.items()})

    def has_new_catalog():
        node.proxy.cut_connections()
        return poll_until(lambda: tab.get_result("next_tickets")["status"] == "error", 3)

    def is_write_shown():
        return any(row["title"] == "edited" for row in tab.get_result("next_tickets")["rows"])

    wait_until(has_new_catalog, "the query fails")
    tab.call_function("client.setOnline", False)
    tab.run_mutation("rename_ticket", id=1, title="edited")
    assert is_write_shown()
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    if has_trigger:
        leading_tab.call_function("client.close")
    tab.call_function("client.setOnline", True)
    wait_until(lambda: tab.get_status()["rejectionCount"] == 1, "the write is rejected")
    is_rolled_back = poll_until(lambda: not is_write_shown(), 8)
    require_promise(is_rolled_back, f"the list shows the rejected write: {tab.get_result('next_tickets')['rows'][:1]}")


run_reproducer(check)
