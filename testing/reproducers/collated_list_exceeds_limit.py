#!/usr/bin/env python3
"""A list that is ordered by ICU text keeps its LIMIT while edits of that text are pending.

The device only predicts the order of a written text, so it keeps that row and brings in no spare row for it.

Control: the collation is "C", whose order the device knows.
"""

from harness import require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    collation = "en-x-icu" if has_trigger else "C"
    cluster.start(queries={"first_titles": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id "
                                           f'ORDER BY title COLLATE "{collation}", id LIMIT 5'})
    device = cluster.open_device("first_titles")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="zebra")
    wait_until(lambda: device.get_ids("first_titles")[0] == 2, "the edit is shown")
    ids = device.get_ids("first_titles")
    require_promise(len(ids) == 5, f"the list exceeds its limit with {ids}")
    result = device.last_results["first_titles"]
    require_promise(1 not in ids or result["is_awaiting_confirmation"] and not result["is_complete"], "the list does not say that it may lack a row")
    device.restart("--offline")
    require_promise(device.get_ids("first_titles") == ids, f"a restart changes {ids} to {device.get_ids('first_titles')}")


run_reproducer(check)
