#!/usr/bin/env python3
"""A row with a pending upsert leaves a derived list when somebody deletes it from the large set, and returns with the verdict.

A row lock delays an earlier write, and so the upsert.

Control: the parent is small enough to be a list.
"""

from harness import TICKET_MUTATIONS, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = TICKET_SCHEMA + "CREATE TABLE stock (owner_id int, id int, amount int NOT NULL, PRIMARY KEY (owner_id, id));"
QUERIES = {
    "all_stock": "SELECT owner_id, id, amount FROM stock WHERE owner_id = :auth_owner_id",
    "first_stock": "SELECT id, amount FROM all_stock WHERE id < 4 ORDER BY id",
}
MUTATIONS = {
    "rename_ticket": TICKET_MUTATIONS["rename_ticket"],
    "add_stock": "INSERT INTO stock VALUES (:auth_owner_id, :id, :amount) "
                 "ON CONFLICT (owner_id, id) DO UPDATE SET amount = stock.amount + excluded.amount",
}


def check(cluster, has_trigger):
    rows_sql = f"INSERT INTO stock SELECT 1, n, 1 FROM generate_series(1, {11000 if has_trigger else 100}) AS n"
    cluster.start(SCHEMA + rows_sql, QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("first_stock")
    device.wait_for_status("first_stock", "current")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="delayed")
    device.run_mutation("add_stock", id=2, amount=9)
    cluster.run_sql("DELETE FROM stock WHERE id IN (2, 3)")
    start_index = len(device.events)
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM tickets FOR UPDATE")
    device.set_online(True)
    wait_until(lambda: 3 not in device.get_ids("first_stock"), "the deletion is shown")
    session.run_sql("COMMIT")
    wait_until(lambda: {"id": 2, "amount": 9} in device.get_rows("first_stock") and not device.get_status()["pending_write_count"],
               "the upsert is confirmed")
    amounts = device.list_shown_values("first_stock", 2, "amount", start_index)
    require_promise(None not in amounts, f"the written row left and returned: its amounts were {amounts}")


run_reproducer(check)
