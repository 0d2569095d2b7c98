"""Offline, a query has its stored rows for every JSON form of its arguments, and each subscriber gets its own form back.

Control: the arguments have the form with which the rows were downloaded.
"""

from harness import require_promise, run_reproducer

CONDITION = "owner_id = :auth_owner_id AND id <= :id_max AND due_at > :start"
QUERIES = {
    "plain": f"SELECT id, title FROM tickets WHERE {CONDITION} ORDER BY id",
    "derived": "SELECT id, title FROM plain ORDER BY id",
    "composed": f"-- keys: all\n-- inputs: tickets\nSELECT id, title, row_number() OVER (ORDER BY id) AS rank FROM tickets WHERE {CONDITION} ORDER BY id",
}
FIRST_FORM = {"id_max": 2, "start": "2020-01-01T00:00:00Z"}
OTHER_FORM = {"id_max": "2", "start": "2020-01-01T01:00:00.000+01:00"}


def check(cluster, has_trigger):
    cluster.start(queries=QUERIES)
    device, form = cluster.open_device(), OTHER_FORM if has_trigger else FIRST_FORM

    def send_requests(op, arguments):
        for query in QUERIES:
            device.send_request(op, query=query, args=arguments)

    def require_titles(arguments, expected):
        # The response follows the results of the earlier requests.
        device.get_status()
        for query in QUERIES:
            result = [own for own in device.list_results(query) if own["args"] == arguments][-1]
            titles = [row["title"] for row in result["rows"]]
            require_promise(titles == expected, f"{query} with {arguments} is {result['status']} with {titles}; expected {expected}")
            assert len(device.send_request("get_page", query=query, args=arguments, limit=5)["rows"]) == 2

    for query in QUERIES:
        device.subscribe(query, **FIRST_FORM)
        device.wait_for_status(query, "current")
    device.set_online(False)
    send_requests("subscribe", form)
    require_titles(form, ["ticket", "ticket"])
    device.run_mutation("rename_ticket", id=1, title="first")
    for arguments in (FIRST_FORM, form):
        require_titles(arguments, ["first", "ticket"])
    send_requests("unsubscribe", FIRST_FORM)
    start_index = len(device.events)
    device.run_mutation("rename_ticket", id=2, title="second")
    require_titles(form, ["first", "second"])
    assert [result["args"] for result in device.list_results("plain", start_index)] == [form]

    device.subscriptions.clear()
    device.restart("--offline")
    send_requests("subscribe", form)
    require_titles(form, ["first", "second"])


run_reproducer(check)
