"""After an update turns a composed query into a join, a restart does not change whether it shows a pending insert.

Control: the query is the join from the start.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import (
    MUTATIONS,
    OWN_JOB,
    SCHEMA,
    open_bundled_device,
    update_application,
)

COMPOSED = """-- inputs: part_usage
SELECT j.id, (SELECT max(quantity) FROM part_usage p WHERE p.job_id = j.id) AS quantity FROM jobs j WHERE j.owner_id = :auth_owner_id
ORDER BY j.id"""
JOIN = "SELECT p.id, j.title, p.quantity FROM part_usage p JOIN jobs j ON j.id = p.job_id WHERE j.owner_id = :auth_owner_id ORDER BY p.id"
LOG_PART = f"INSERT INTO part_usage SELECT :usage_id, id, 3 FROM jobs {OWN_JOB}"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"parts": COMPOSED if has_trigger else JOIN}, {**MUTATIONS, "log_part": LOG_PART})
    device = open_bundled_device(cluster, "parts")
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM jobs WHERE id = 4 FOR UPDATE")
    device.run_mutation("set_minutes", id=4, minutes=1)
    device.run_mutation("log_part", id=2, usage_id=9)
    update_application(cluster, device, {"parts": JOIN})
    device.set_online(True)
    device.wait_for_status("parts", "current")
    wait_until(lambda: device.get_status()["blocked_write"], "the insert waits")
    ids = device.get_ids("parts")
    device.restart("--offline")
    require_promise(device.get_ids("parts") == ids, f"a restart changes {ids} to {device.get_ids('parts')}")


run_reproducer(check)
