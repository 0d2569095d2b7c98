"""After an application update adds a column to a parent, its derived queries do not run on the old parent's rows.

That would empty a list, make a count 0, show null in a NOT NULL column, and give a LIMIT 3 all 60 rows.
The old result, the new result, and a status of `loading` or `error` hold. Control: version 2 connects once before.
"""

import signal

from harness import TICKET_MUTATIONS, TICKET_SCHEMA, require_promise, run_command, run_reproducer

OLD_QUERIES = {
    "own_tickets": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id",
    "filtered": "SELECT id FROM own_tickets WHERE id < 4",
    "counted": "SELECT count(*) AS total FROM own_tickets",
    "detail": "SELECT id FROM own_tickets WHERE id = 1",
    "top_three": "SELECT id FROM own_tickets ORDER BY id LIMIT 3",
}
NEW_QUERIES = {
    "own_tickets": "SELECT id, title, quantity FROM tickets WHERE owner_id = :auth_owner_id",
    "filtered": "SELECT id FROM own_tickets WHERE id < 4 AND quantity > 0",
    "counted": "SELECT count(*) AS total FROM own_tickets WHERE quantity > 0",
    "detail": "SELECT id, quantity FROM own_tickets WHERE id = 1",
    "top_three": "SELECT id FROM own_tickets ORDER BY quantity DESC LIMIT 3",
}


def check(cluster, has_trigger):
    node = cluster.start(TICKET_SCHEMA + "UPDATE tickets SET quantity = id;", OLD_QUERIES)
    device = cluster.open_device(options=["--catalog", cluster.export_catalog()])

    def read_current_rows():
        for query in OLD_QUERIES:
            device.wait_for_status(query, "current")
        return {query: device.get_rows(query) for query in OLD_QUERIES}

    for query in OLD_QUERIES:
        device.subscribe(query)
    old_rows = read_current_rows()
    device.stop(signal.SIGTERM)
    run_command("muster", "deploy", cluster.write_application(NEW_QUERIES, TICKET_MUTATIONS),
                "--database-url", cluster.database.url, "--keep-old")
    device.options = ["--catalog", cluster.export_catalog()]
    if not has_trigger:
        device.start()
        read_current_rows()
        device.stop(signal.SIGTERM)
    node.stop()
    device.start()
    device.wait_until_idle()
    offline_results = dict(device.last_results)
    node.start()
    new_rows = read_current_rows()
    failures = [f"{query} is stale with {len(result['rows'])} rows {result['rows'][:1]} and is_complete {result['is_complete']}, "
                f"expected {old_rows[query]} or {new_rows[query]}" for query, result in offline_results.items()
                if result["status"] == "stale" and result["rows"] not in (old_rows[query], new_rows[query])]
    require_promise(not failures, "; ".join(failures))


run_reproducer(check)
