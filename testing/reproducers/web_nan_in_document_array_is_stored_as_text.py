"""A non-finite number in a `jsonb` document that is an array must be refused.

Control: the same array inside an object.
"""


from clients_support import Browser
from harness import OWN_ROW, TICKET_SCHEMA, require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + "ALTER TABLE tickets ADD readings jsonb;",
                  mutations={"set_readings": f"UPDATE tickets SET readings = :readings {OWN_ROW}"})
    tab = Browser(cluster).open_client("all_tickets")
    document = "[1.5, NaN, Infinity]" if has_trigger else "{ values: [1.5, NaN, Infinity] }"
    reply = tab.evaluate_expression(f"runMutation('set_readings', {{ id: 1, readings: {document} }})")
    wait_until(lambda: not tab.get_status()["pendingWriteCount"], "no write is pending")
    require_promise(reply.get("code") == "invalid_arguments",
                    f"{document} was accepted, and PostgreSQL has {cluster.run_sql('SELECT readings FROM tickets WHERE id = 1')}")


run_reproducer(check)
