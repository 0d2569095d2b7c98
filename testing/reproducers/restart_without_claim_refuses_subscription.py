"""After a restart with a token that lacks a claim, the stored queries are `hidden`, and the claim shows them again.

Control: the token changes without a restart.
"""

from harness import require_promise, run_command, run_reproducer, templates
from offline_support import MUTATIONS, SCHEMA, open_bundled_device, wait_until_current

QUERIES = {
    "my_jobs": "SELECT id, title, priority FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
    "urgent_jobs": "SELECT id, title FROM my_jobs WHERE priority < 3 ORDER BY id",
    "my_minutes": "-- inputs: jobs\nSELECT sum(minutes) AS minutes FROM jobs WHERE owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = open_bundled_device(cluster, *QUERIES)
    device.set_online(False)
    token, rows = device.token, [device.get_rows(query) for query in QUERIES]
    device.token = run_command("muster", "token", "--data-directory", templates["keys"], "--subject", "user1")
    if has_trigger:
        device.subscriptions.clear()
        device.restart("--offline")
        for query in reversed(QUERIES):
            reply = device.try_request("subscribe", query=query, args={})
            require_promise(reply.get("ok"), f"subscribing to {query} gives {reply}")
    for next_token, expected in [(device.token, [("hidden", [])] * 3), (token, [("stale", own) for own in rows])]:
        device.send_request("set_token", token=next_token)
        actual = [(device.last_results[query]["status"], device.get_rows(query)) for query in QUERIES]
        require_promise(actual == expected, f"the results are {actual}; expected {expected}")
    device.set_online(True)
    wait_until_current(device)


run_reproducer(check)
