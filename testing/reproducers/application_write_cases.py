"""Transactions, undo, rejection codes and rows from an argument, together with large sets, policy roles and dynamic statements.

Control: the same writes, but none is undone or rejected.
"""

import random

from access_support import wait_for_verdicts
from harness import OWN_ROW, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_cases

ITEMS = "FROM unnest(:ids::bigint[], :amounts::int[]) AS item (id, amount)"
MUTATIONS = TICKET_MUTATIONS | {
    "add_quantities": f"UPDATE tickets SET quantity = quantity + amount {ITEMS} WHERE tickets.id = item.id AND owner_id = :auth_owner_id",
    "create_tickets": "INSERT INTO tickets (id, owner_id, due_at, title, quantity) "
                      f"SELECT id, :auth_owner_id, '2029-01-01Z', 'new', amount {ITEMS}",
    "raise_quantities": "UPDATE tickets SET quantity = quantity + 1 WHERE owner_id = :auth_owner_id AND quantity > :amount",
}
QUERIES = TICKET_QUERIES | {
    "totals": "-- inputs: tickets\nSELECT title, count(*), sum(quantity) FROM tickets WHERE owner_id = :auth_owner_id GROUP BY title ORDER BY title",
    "ticket_count": "-- keys: tickets\nSELECT count(*) FROM tickets WHERE owner_id = :auth_owner_id AND quantity > 2",
}
DERIVED_QUERY = {"large_tickets": "SELECT id, quantity FROM all_tickets WHERE quantity > 2 ORDER BY id"}


def create_call(generator, live_ids):
    """A call that succeeds if the tickets are `live_ids`, which it updates."""
    ids, new_id, amount = generator.sample(sorted(live_ids)[:12], 3), max(live_ids) + 1, generator.randrange(5)
    name, arguments = generator.choice([
        ("add_quantity", {"id": ids[0], "amount": amount}), ("rename_ticket", {"id": ids[0], "title": str(amount)}),
        ("delete_ticket", {"id": ids[0]}), ("raise_quantities", {"amount": amount}), ("add_quantities", {"ids": ids, "amounts": [1, 2, amount]}),
        ("create_tickets", {"ids": [new_id, new_id + 1], "amounts": [amount, 3]})])
    live_ids.difference_update(ids[:1] if name == "delete_ticket" else [])
    live_ids.update(arguments["ids"] if name == "create_tickets" else [])
    return {"mutation": name, "args": arguments}


def read_results(device):
    device.wait_until_idle()
    page = device.send_request("get_page", query="all_tickets", args={}, offset=0, limit=1000)
    fields = ("rows", "row_count", "is_complete", "is_awaiting_confirmation")
    return {"page": page["rows"]} | {name: [result[own] for own in fields] for name, result in device.last_results.items()}


def compare_histories(cluster, has_trigger, **limits):
    """One device runs transactions and undoes some. The other runs the remaining calls one by one, and is never connected again."""
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(QUERIES | DERIVED_QUERY, MUTATIONS)
    cluster.start_node(**limits)
    device, reference = cluster.open_device(), cluster.open_device()
    for own in (device, reference):
        for query in cluster.queries:
            own.subscribe(query)
        own.wait_for_commits()
        own.set_online(False)
    generator, live_ids = random.Random(1), set(range(1, 61))
    for step in range(40):
        is_undone = has_trigger and generator.random() < 0.5
        ids = set(live_ids) if is_undone else live_ids
        calls = [create_call(generator, ids) for _ in range(generator.randint(1, 3))]
        mutation_id = device.send_request("run_transaction", calls=calls)["mutation_id"]
        if is_undone:
            if step % 2:
                device.wait_until_idle()
            device.send_request("undo_write", mutation_id=mutation_id)
        else:
            for call in calls:
                reference.send_request("mutate", **call)
        if step % 10 == 9:
            for own in (device, reference):
                own.restart("--offline")
        results, expected = read_results(device), read_results(reference)
        differences = {name: (rows, expected[name]) for name, rows in results.items() if rows != expected[name]}
        require_promise(not differences, f"step {step}, {calls}, undone: {is_undone}: {str(differences)[:1500]}")
    device.set_online(True)
    require_promise(wait_for_verdicts(device) == [], "a write was rejected")
    stored = [[row["id"], row["title"], row["quantity"]] for row in device.get_expected_rows("all_tickets")]
    require_promise(stored == [[row["id"], row["title"], row["quantity"]] for row in expected["page"]], f"the database has {stored}")


def undone_transactions_leave_no_trace_in_lists(cluster, has_trigger):
    compare_histories(cluster, has_trigger)


def undone_transactions_leave_no_trace_in_large_sets(cluster, has_trigger):
    compare_histories(cluster, has_trigger, set_row_count=10)


ROLE_SCHEMA = """
CREATE ROLE member; GRANT SELECT, UPDATE ON tickets TO member; ALTER TABLE tickets ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON tickets USING (owner_id = nullif(current_setting('request.jwt.claim.owner_id', true), '')::int)"""
GUARDED_SQL = f"""-- else reject: not_yours
SELECT 1 FROM tickets {OWN_ROW};
-- else reject: too_few
UPDATE tickets SET quantity = quantity + amount {ITEMS} WHERE tickets.id = item.id AND owner_id = :auth_owner_id"""


def check_codes(cluster, has_trigger, schema, annotation, condition):
    query = {"all_tickets": annotation + TICKET_QUERIES["all_tickets"]}
    cluster.start(schema, query, {"guarded": annotation + GUARDED_SQL + condition})
    device = cluster.open_device("all_tickets")
    valid = {"id": 1, "ids": [2, 3], "amounts": [1, 1]}
    invalid = [valid | {"id": 99}, valid | {"ids": [2, 99]}] if has_trigger else []
    for code in ("too_few", "renamed"):
        for arguments in [*invalid, valid]:
            device.run_mutation("guarded", **arguments)
            device.send_request("run_transaction", calls=[{"mutation": "guarded", "args": own} for own in (valid, arguments)])
            rejections = wait_for_verdicts(device)
            expected = [] if arguments == valid else 2 * ["not_yours" if arguments["id"] == 99 else code]
            require_promise([own["code"] for own in rejections] == expected, f"{arguments}: {rejections}")
            for own in rejections:
                device.send_request("acknowledge_rejection", mutation_id=own["mutation_id"])
        cluster.deploy_application(mutations={"guarded": cluster.mutations["guarded"].replace("too_few", "renamed")})
        cluster.wait_for_nodes()
    require_promise(cluster.run_sql("SELECT sum(quantity) FROM tickets") == "12", "a rejected write has left a change")


def guards_have_their_codes(cluster, has_trigger):
    check_codes(cluster, has_trigger, TICKET_SCHEMA, "", "")


def dynamic_guards_have_their_codes(cluster, has_trigger):
    check_codes(cluster, has_trigger, TICKET_SCHEMA, "", " AND due_at <> 'now'")


def guards_under_a_policy_role_have_their_codes(cluster, has_trigger):
    check_codes(cluster, has_trigger, TICKET_SCHEMA + ROLE_SCHEMA, "-- policies of: member\n", "")


run_cases(undone_transactions_leave_no_trace_in_lists, undone_transactions_leave_no_trace_in_large_sets, guards_have_their_codes,
          dynamic_guards_have_their_codes, guards_under_a_policy_role_have_their_codes)
