"""A query that fails because a deployment has added a parameter keeps its rows when another tab takes over.

Control: the leading tab stays open.
"""

from clients_support import Browser, poll_until
from harness import TICKET_QUERIES, require_promise, run_command, run_reproducer


def check(cluster, has_trigger):
    node = cluster.start()
    browser = Browser(cluster)
    leading_tab, tab = browser.open_client("next_tickets"), browser.open_client("next_tickets")
    queries = {name: sql.replace("ORDER BY", "AND quantity >= :quantity ORDER BY") for name, sql in TICKET_QUERIES.items()}
    run_command("muster", "deploy", cluster.write_application(queries, cluster.mutations), "--keep-old", "--database-url", cluster.database.url)

    def has_new_catalog():
        node.proxy.cut_connections()
        return poll_until(lambda: tab.get_result("next_tickets")["status"] == "error", 3)

    assert poll_until(has_new_catalog, 30) and len(tab.get_result("next_tickets")["rows"]) == 5
    if has_trigger:
        leading_tab.close()
    is_empty = poll_until(lambda: not tab.get_result("next_tickets")["rows"], 8)
    require_promise(not is_empty, f"the list is empty: {tab.get_result('next_tickets')}")


run_reproducer(check)
