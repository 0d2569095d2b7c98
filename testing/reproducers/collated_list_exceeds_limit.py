#!/usr/bin/env python3
"""A list that is ordered by ICU text shows more rows than its LIMIT while edits of that text are pending.

The device only predicts the order of a written text, so it cuts no such row.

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


run_reproducer(check, known_failure="the list exceeds its limit with")
