"""LS3, P2: `get_row` finds a row of a re-executed result by its primary key.

Control: the query selects its sort column, so a node maintains it.
"""

from harness import require_promise, run_reproducer
from results_finds_support import OWN


def check_row(cluster, has_trigger):
    cluster.start(queries={"my_tickets": f"SELECT id, title{'' if has_trigger else ', due_at'} FROM tickets WHERE {OWN} ORDER BY due_at, id"})
    device = cluster.open_device("my_tickets")
    assert 1 in device.get_ids("my_tickets")
    reply = device.try_request("get_row", query="my_tickets", args={}, key=[1])
    require_promise("error" in reply or [row["id"] for row in reply["rows"]] == [1], f"the result has ticket 1, and get_row answers {reply}")


run_reproducer(check_row)
