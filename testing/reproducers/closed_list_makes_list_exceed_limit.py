"""B6, DIS21: a row that the device's own write moves beyond a LIMIT leaves the list. Nobody else writes.

The user has opened and closed another list of the same table. Control: that list stays open.
"""

from harness import OWN_ROW, require_promise, run_reproducer


def check(cluster, has_trigger):
    cluster.start(mutations={"postpone_ticket": f"UPDATE tickets SET due_at = :due_at {OWN_ROW}"})
    device = cluster.open_device("next_tickets", "all_tickets")
    device.set_online(False)
    if has_trigger:
        device.unsubscribe("all_tickets")
    device.run_mutation("postpone_ticket", id=2, due_at="2040-01-01T00:00:00Z")
    ids = device.get_ids("next_tickets")
    require_promise(ids == [1, 3, 4, 5, 6], f"the list with LIMIT 5 has the ids {ids}; expected [1, 3, 4, 5, 6]")


run_reproducer(check)
