"""`muster verify --query` of a derived query checks the view of its parent.

Control: the option names the parent.
"""

from harness import TICKET_QUERIES, require_promise, run_command, run_reproducer

QUERIES = {**TICKET_QUERIES, "ticket_count": "SELECT count(*) AS count FROM all_tickets"}


def check(cluster, has_trigger):
    cluster.start(queries=QUERIES)
    cluster.open_device("all_tickets")
    cluster.wait_for_value("SELECT count(*) FROM muster.live_nodes WHERE is_ready", 1)
    output = run_command("muster", "verify", "--query", "ticket_count" if has_trigger else "all_tickets", "--database-url", cluster.database.url)
    require_promise(" 1 equal" in output, f"muster verify has checked no view: {output}")


run_reproducer(check)
