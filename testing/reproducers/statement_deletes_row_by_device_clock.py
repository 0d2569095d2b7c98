"""A statement's condition removes no row by a boolean that is predicted from the device's clock.

Offline, a row stores whether now() is after a deadline, which passes before the push. A statement deletes the rows that are not late.
Control: the deadline has passed before the write.
"""

import time

from harness import require_promise, run_reproducer, wait_until

SCHEMA = "CREATE TABLE drafts (id int PRIMARY KEY, owner_id int NOT NULL, is_late bool NOT NULL)"
QUERIES = {"my_drafts": "SELECT id, is_late FROM drafts WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "create_draft": "INSERT INTO drafts VALUES (:id, :auth_owner_id, now() > :deadline)",
    "delete_timely_drafts": "DELETE FROM drafts WHERE owner_id = :auth_owner_id AND NOT is_late",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_drafts")
    device.set_online(False)
    deadline_s = int(time.time()) + (5 if has_trigger else -3600)
    device.run_mutation("create_draft", id=1, deadline=time.strftime("%FT%TZ", time.gmtime(deadline_s)))
    assert device.get_ids("my_drafts") == [1]
    device.run_mutation("delete_timely_drafts")
    shown_ids = device.get_ids("my_drafts")
    wait_until(lambda: time.time() > deadline_s, "the deadline has passed")
    device.set_online(True)
    device.wait_until_settled()
    assert device.get_ids("my_drafts") == [1]
    require_promise(shown_ids == [1], f"the inserted row left and returned: the list had {shown_ids}")


run_reproducer(check)
