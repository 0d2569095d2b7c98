"""A tab that was frozen while the token lost a claim no longer shows the rows of that claim after it resumes.

The frozen tab had run the worker. Control: the tab is not frozen.
"""

from clients_support import Browser, poll_until
from harness import require_promise, run_reproducer, wait_until

QUERIES = {"team_tickets": "SELECT id, title FROM tickets WHERE owner_id = :auth_team_id ORDER BY id LIMIT 5"}


def check(cluster, has_trigger):
    cluster.start(queries=QUERIES)
    browser, token = Browser(cluster), cluster.create_token(1, extra_claims=["team_id=1"])
    tab = browser.open_client("team_tickets", token=token)
    other_tab = browser.open_client("team_tickets", token=token)
    if has_trigger:
        other_tab.evaluate_expression("client.subscribeToState(() => (window.hasNewWorker ||= client.getStatus().connection !== 'connected'))")
        tab.set_frozen(True)
        wait_until(lambda: other_tab.evaluate_expression("window.hasNewWorker"), "the other tab has taken over")
    other_tab.call_function("client.setToken", cluster.create_token(1))
    wait_until(lambda: other_tab.get_status()["connection"] == "connected", "a node has accepted the token")
    assert other_tab.get_result("team_tickets")["rows"] == []
    tab.set_frozen(False)
    is_hidden = poll_until(lambda: not tab.get_result("team_tickets")["rows"], 15)
    result = tab.get_result("team_tickets")
    require_promise(is_hidden, f"the resumed tab shows {len(result['rows'])} erased rows as {result['status']}: {result.get('error')}")


run_reproducer(check)
