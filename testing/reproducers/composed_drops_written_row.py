"""In a list with `LIMIT :count`, a row with a pending edit stays when another writer pushes it beyond the limit.

A row lock keeps the edit pending.

Control: the same list with `LIMIT 5` keeps the row.
"""


from harness import require_promise, run_reproducer

SELECT = "SELECT id, due_at, title FROM tickets WHERE owner_id = :auth_owner_id ORDER BY due_at, id LIMIT "


def check(cluster, has_trigger):
    cluster.start(queries={"first_page": SELECT + (":count" if has_trigger else "5")})
    device = cluster.open_device()
    device.subscribe("first_page", **({"count": 5} if has_trigger else {}))
    device.wait_until_settled()
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM tickets WHERE id = 5 FOR UPDATE")
    start_index = len(device.events)
    device.run_mutation("rename_ticket", id=5, title="edited")
    for operator in "-+":
        cluster.run_sql(f"UPDATE tickets SET due_at = due_at {operator} interval '1 year' WHERE id = 40")
        device.wait_for_commits()
    assert device.get_status()["pending_write_count"] == 1
    session.run_sql("COMMIT")
    device.wait_until_settled()
    titles = device.list_shown_values("first_page", 5, "title", start_index)
    flags = [result["is_awaiting_confirmation"] for result in device.list_results("first_page", start_index)]
    require_promise(set(titles) == {"edited"},
                    f"the edited row's title in successive results (None: absent) was {titles}; is_awaiting_confirmation was {flags}")


run_reproducer(check)
