"""WR4: a write that was reported as `applied` keeps that verdict, also offline.

Control: a node maintains the query.
"""

from harness import TICKET_MUTATIONS, require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    column = "ntile(2) OVER (ORDER BY id)" if has_trigger else "quantity"
    sql = f"SELECT id, {column} AS part FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id"
    cluster.start(queries={"report": sql, "titles": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id"}, mutations=TICKET_MUTATIONS)
    device = cluster.open_device()
    for query in cluster.queries:
        device.subscribe(query)
        device.wait_for_status(query, "current")
    device.unsubscribe("report")
    device.restart()
    device.run_mutation("rename_ticket", id=1, title="pump")
    mutation_id = device.get_status()["last_mutation_id"]

    def get_verdict():
        return device.send_request("get_verdict", mutation_id=mutation_id)["verdict"]
    wait_until(lambda: get_verdict() == "applied", "the write is applied")
    device.set_online(False)
    device.subscribe("report")
    device.wait_until_idle()
    verdict = get_verdict()
    require_promise(verdict == "applied", f"the verdict has changed from applied to {verdict}")


run_reproducer(check)
