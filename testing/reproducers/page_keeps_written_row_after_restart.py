#!/usr/bin/env python3
"""In a list with `LIMIT :count`, an edited row that another writer has pushed beyond the limit stays after a restart.

A row lock keeps the edit pending.

Control: the same list with `LIMIT 5` keeps the row.
"""

from harness import require_promise, run_reproducer, wait_until

SELECT = "SELECT id, due_at, title FROM tickets WHERE owner_id = :auth_owner_id ORDER BY due_at, id LIMIT "


def check(cluster, has_trigger):
    cluster.start(queries={"first_page": SELECT + (":count" if has_trigger else "5")})
    device = cluster.open_device()
    device.subscribe("first_page", **({"count": 5} if has_trigger else {}))
    device.wait_until_settled()
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM tickets WHERE id = 5 FOR UPDATE")
    device.run_mutation("rename_ticket", id=5, title="edited")
    cluster.run_sql("UPDATE tickets SET due_at = due_at - interval '1 year' WHERE id = 40")
    wait_until(lambda: device.get_ids("first_page") == [40, 1, 2, 3, 4, 5], "the list has the other writer's change")
    device.restart("--offline")
    require_promise(5 in device.get_ids("first_page"), f"the edited row is missing from {device.get_ids('first_page')}")


run_reproducer(check)
