"""A save of several rows is rejected as `no_row` if one row is unchanged and the table has `suppress_redundant_updates_trigger`.

Both rows exist, pass the guard and have no other writer. The edit of the changed row is lost, and `muster check` gives no warning.
A soft delete through a BEFORE DELETE trigger that returns NULL is rejected in the same way.

Control: the table has no such trigger.
"""

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until

TRIGGER_SQL = "CREATE TRIGGER skip_unchanged BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();"


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + (TRIGGER_SQL if has_trigger else ""))
    device = cluster.open_device("all_tickets")
    unchanged_title = device.get_rows("all_tickets")[1]["title"]
    device.send_request("run_transaction", calls=[{"mutation": "rename_ticket", "args": {"id": 1, "title": "edited"}},
                                                  {"mutation": "rename_ticket", "args": {"id": 2, "title": unchanged_title}}])
    wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the verdict")
    rejections = [(rejection["code"], rejection["reason"]) for rejection in device.get_rejections()]
    require_promise(not rejections, f"the transaction was rejected, although both rows exist and pass their guards: {rejections}")


run_reproducer(check, known_failure="the transaction was rejected")
