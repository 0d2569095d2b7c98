"""On a full disk, the store opens with a token in which a claim other than exp, iat, jti or nbf has
changed, and pushes its saved write.

Control: the refreshed token has the same claims.
"""

import signal

from harness import BrokenPromise, run_reproducer
from offline_support import SmallDisk


def check(cluster, has_trigger):
    cluster.start()
    disk = SmallDisk(cluster)
    device = disk.open_device("next_tickets")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="edited")
    device.stop(signal.SIGTERM)
    disk.fill_disk()
    device.token = cluster.create_token(1, extra_claims=["auth_time=1800000000"] if has_trigger else [])
    try:
        device.start()
    except AssertionError as error:
        if "cannot open the store" in str(error):
            raise BrokenPromise(f"expected the stored list, got {error}") from error
        raise
    device.wait_until_settled()
    assert cluster.run_sql("SELECT title FROM tickets WHERE id = 1") == "edited"


run_reproducer(check)
