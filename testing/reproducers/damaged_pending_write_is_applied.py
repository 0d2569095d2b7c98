"""A pending write whose stored argument has a flipped bit is rejected and reported, and is never applied with that argument.

An edit that rests on it is rejected too, and the independent writes are applied. Control: no bit is flipped.
"""

import signal

from harness import require_promise, run_reproducer
from offline_support import MUTATIONS, OWN_JOB, SCHEMA

QUERIES = {"my_jobs": "SELECT id, title, minutes, revision FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT_JOB = f"UPDATE jobs SET title = :title, revision = revision + 1 {OWN_JOB} AND revision = :revision"
CREATE_JOB = "INSERT INTO jobs (id, owner_id, title) VALUES (:id, :auth_owner_id, :title)"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {**MUTATIONS, "edit_job": EDIT_JOB, "create_job": CREATE_JOB})
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    device.run_mutation("set_minutes", id=3, minutes=7)
    device.run_mutation("edit_job", id=1, title="pay 1000", revision=1)
    device.run_mutation("edit_job", id=1, title="paid", revision=2)
    device.run_mutation("create_job", id=6, title="pay 1000")
    device.run_mutation("set_minutes", id=2, minutes=8)
    device.stop(signal.SIGTERM)
    content = device.store_path.read_bytes()
    assert b"pay 1000" in content
    if has_trigger:
        device.store_path.write_bytes(content.replace(b"pay 1000", b"pay 9000"))
        cluster.run_sql("UPDATE jobs SET title = 'other', revision = 2 WHERE id = 1")
    start_index = len(device.events)
    device.start()
    device.wait_until_settled()
    rows = cluster.run_sql("SELECT string_agg(title || ' ' || minutes, ', ' ORDER BY id) FROM jobs WHERE id IN (1, 2, 3, 6)")
    reports = [(report["mutation"], report["code"]) for report in device.get_rejections()]
    expected = ("paid 10, job 2 8, job 3 7, pay 1000 0", [])
    if has_trigger:
        expected = ("other 10, job 2 8, job 3 7", [("edit_job", "damaged"), ("edit_job", "dependency_rejected"), ("create_job", "damaged")])
    require_promise((rows, reports) == expected, f"the rows and reports are {(rows, reports)}; expected {expected}")
    require_promise("pay 9000" not in str(device.events[start_index:]), "the device showed the damaged argument")


run_reproducer(check)
