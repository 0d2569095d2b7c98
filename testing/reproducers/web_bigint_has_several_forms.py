"""In the web SDK, `1` and `1n` are the same argument, and a pending or rejected write has a `bigint` argument as a string.

Control: the query is opened with `1` again, and the arguments of the writes are not read.
"""

from clients_support import Browser
from harness import TICKET_MUTATIONS, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

QUERIES = {"ticket": "SELECT id FROM tickets WHERE owner_id = :auth_owner_id AND id = :id"}
MUTATIONS = {**TICKET_MUTATIONS, "link_ticket": """UPDATE tickets SET linked_ids = :linked_ids, details = :details, quantity = :quantity
WHERE id = :id AND owner_id = :auth_owner_id"""}
DESCRIBE_ARGUMENTS = """({ arguments: { id, linked_ids, quantity, details } }) =>
  [id, linked_ids, quantity, details.count, details.serial instanceof muster.RawJson && String(details.serial)]"""
EXPECTED_ARGUMENTS = [["9007199254740993", ["1", None, "9007199254740995"], 2, 3, "9007199254740997"]]


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + "ALTER TABLE tickets ADD linked_ids bigint[], ADD details jsonb", QUERIES, MUTATIONS)
    tab = Browser(cluster).open_client()
    tab.subscribe("ticket", id=1)
    tab.wait_for_status("ticket", "current")
    tab.call_function("client.setOnline", False)
    argument = "results.ticket.rows[0].id" if has_trigger else "1"
    result = tab.evaluate_expression(f"new Promise((resolve) => client.subscribe(muster.defineQuery('ticket'), {{ id: {argument} }}, resolve))")
    problems = [] if result["rowCount"] == 1 else [f"offline, the query is {result['status']} for the id of its own row"]

    reply = tab.evaluate_expression("""runMutation('link_ticket', {
      id: 9007199254740993n, linked_ids: [1n, null, 9007199254740995n], quantity: 2, details: { count: 3, serial: 9007199254740997n } })""")
    assert "mutationId" in reply, reply
    pending = tab.evaluate_expression(f"client.getPendingWrites().then((writes) => writes.map({DESCRIBE_ARGUMENTS}))")
    tab.call_function("client.setOnline", True)
    wait_until(lambda: tab.evaluate_expression("client.getRejections().length"), "the rejection")
    rejected = tab.evaluate_expression(f"client.getRejections().map({DESCRIBE_ARGUMENTS})")
    problems += [f"a write has the arguments {own}" for own in (pending, rejected) if has_trigger and own != EXPECTED_ARGUMENTS]
    require_promise(not problems, "; ".join(problems))
    assert "mutationId" in tab.evaluate_expression("runMutation('link_ticket', client.getRejections()[0].arguments)")


run_reproducer(check)
