"""ST2, B1: after a catalog is rolled back and then deployed again, a query does not move to an earlier state.

Version 2 adds a column to the parent `my_tickets`, and turns the derived query `first_tickets` into a query of the table.
The control omits the rollback, so the query never shows the newer rows.
"""

import itertools
import signal

from harness import TICKET_MUTATIONS, Device, require_promise, run_command, run_reproducer

OWN_TICKETS = "FROM tickets WHERE owner_id = :auth_owner_id"
FIRST_QUERIES = {
    "my_tickets": f"SELECT id, quantity {OWN_TICKETS}",
    "first_tickets": "SELECT id, quantity FROM my_tickets WHERE id <= 3 ORDER BY id",
}
SECOND_QUERIES = {
    "my_tickets": f"SELECT id, quantity, title {OWN_TICKETS}",
    "first_tickets": f"SELECT id, quantity {OWN_TICKETS} AND id <= 3 ORDER BY id",
}


def show_query(device, catalog_path, query, is_online):
    """Opens the store with that bundled catalog, and returns the query's last result."""
    device.subscriptions = {query: {}}
    device.start("--catalog", catalog_path, *([] if is_online else ["--offline"]))
    if is_online:
        device.wait_for_commits()
    device.wait_until_idle()
    device.stop(signal.SIGTERM)
    return device.last_results[query]


def check(cluster, has_trigger):
    cluster.start(queries=FIRST_QUERIES)
    first_catalog = cluster.export_catalog()
    run_command("muster", "deploy", cluster.write_application(SECOND_QUERIES, TICKET_MUTATIONS), "--database-url", cluster.database.url, "--keep-old")
    second_catalog = cluster.export_catalog()
    cluster.wait_for_nodes()
    device = Device(cluster, 1, cluster.create_token(1))
    results = [show_query(device, first_catalog, "first_tickets", True)]
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 2")
    show_query(device, second_catalog, "my_tickets", True)
    if has_trigger:
        results.append(show_query(device, first_catalog, "first_tickets", False))
    results.append(show_query(device, second_catalog, "first_tickets", False))
    shown_ids = [[row["id"] for row in result["rows"]] for result in results]
    assert shown_ids[0] == [1, 2, 3], shown_ids
    require_promise(not any(2 not in earlier and 2 in later for earlier, later in itertools.pairwise(shown_ids) if earlier),
                    f"first_tickets showed {shown_ids}: the reassigned ticket 2 has left and returned")
    return str(shown_ids)


run_reproducer(check)
