"""Regression test: after a harmless change of a claim, writes that store a rounded `clock_timestamp()` are rejected at random.

Control: the column keeps microseconds, so the two trials always differ in it.
"""

from access_support import wait_for_verdicts
from harness import TICKET_SCHEMA, require_promise, run_reproducer

MUTATIONS = {"rename_ticket": "UPDATE tickets SET title = :title, updated_at = clock_timestamp() "
                              "WHERE id = :id AND owner_id = :auth_owner_id AND CAST(:auth_role AS text) IN ('member', 'lead')"}


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + f"ALTER TABLE tickets ADD updated_at timestamptz({3 if has_trigger else 6})", mutations=MUTATIONS)
    device = cluster.open_device("next_tickets", token=cluster.create_token(1, extra_claims=["--claim", "role=member"]))
    device.set_online(False)
    for number in range(300):
        device.run_mutation("rename_ticket", id=1, title=str(number))
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=["--claim", "role=lead"]))
    device.set_online(True)
    rejection_count = len(wait_for_verdicts(device))
    require_promise(rejection_count == 0, f"{rejection_count} of 300 valid writes were rejected")


run_reproducer(check)
