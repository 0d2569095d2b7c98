"""On a full disk with 20 unacknowledged rejections of photos, a user can sign out, which erases the rows, and sign in again.

Control: the photos are accepted.
"""

import os

from harness import TICKET_SCHEMA, require_promise, run_reproducer
from offline_support import SmallDisk

SCHEMA = TICKET_SCHEMA + """
UPDATE tickets SET title = 'confidential';
CREATE TABLE photos (id int PRIMARY KEY, owner_id int NOT NULL, content bytea NOT NULL, is_valid boolean CHECK (is_valid));
"""
MUTATIONS = {
    "add_photo": "INSERT INTO photos (id, owner_id, content, is_valid) VALUES (:id, :auth_owner_id, :content, :is_valid)",
    "count_visit": "UPDATE tickets SET quantity = quantity + 1 WHERE id = :id AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, mutations=MUTATIONS)
    disk = SmallDisk(cluster, size_mb=30)
    device = disk.open_device("next_tickets")
    device.run_mutation("count_visit", id=1)
    for number in range(20):
        device.run_mutation("add_photo", id=number, content="\\x" + os.urandom(400_000).hex(), is_valid=not has_trigger)
    device.wait_until_settled()
    disk.fill_disk()
    replies = [device.try_request("sign_out")]
    file_names = disk.run_shell("grep -l confidential store* || true").split()
    replies.append(device.try_request("set_token", token=device.token))
    codes = [reply.get("error", {}).get("code") for reply in replies]
    require_promise(not any(codes) and not file_names, f"sign_out and set_token gave {codes}, and rows are in {file_names}")


run_reproducer(check)
