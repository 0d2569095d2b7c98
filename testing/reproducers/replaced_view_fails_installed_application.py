"""QU12: after a view gets one more column, a deployment restores the query of an application that bundles the earlier catalog.

Control: the device has no bundled catalog.
"""

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_SCHEMA, poll_until, require_promise, run_reproducer

VIEW_SQL = "CREATE OR REPLACE VIEW active_tickets AS SELECT * FROM tickets WHERE note IS NULL;"
QUERIES = {"active": "SELECT id, title FROM active_tickets WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + VIEW_SQL, QUERIES, TICKET_MUTATIONS)
    device = cluster.open_device("active", options=("--catalog", cluster.export_catalog()) if has_trigger else ())
    cluster.run_sql(f"ALTER TABLE tickets ADD COLUMN priority int; {VIEW_SQL}")
    cluster.deploy_application()
    cluster.wait_for_nodes()
    cluster.run_sql("UPDATE tickets SET title = 'renamed' WHERE id = 1")
    has_recovered = poll_until(lambda: not device.find_difference("active"), SETTLE_TIMEOUT_S)
    require_promise(has_recovered, f"{SETTLE_TIMEOUT_S} s after muster deploy, {device.find_difference('active')}")


run_reproducer(check)
