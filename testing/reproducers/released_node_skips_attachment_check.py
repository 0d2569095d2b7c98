"""During a rolling upgrade, no user can name another's attachment through a node of 0.3.0, which cannot check that right.

Control: both nodes are of this release.
"""

import base64
import os
from unittest.mock import patch

from database_support import try_deploy, wait_for_verdict_or_wait
from harness import Device, poll_until, require_promise, run_command, run_reproducer
from operator_finds_support import PHOTO_ACCESS, PHOTO_MUTATIONS, PHOTO_QUERIES, PHOTO_SCHEMA, upload_photo
from release_support import LastReleaseDevice


def check(cluster, has_trigger):
    release = os.environ["MUSTER_LAST_RELEASE"]
    cluster.start_database(PHOTO_SCHEMA)
    run_command(release, "deploy", cluster.write_application(PHOTO_QUERIES, PHOTO_MUTATIONS), "--database-url", cluster.database.url)
    with patch.dict(os.environ, {"PATH": f"{os.path.dirname(release)}:{os.environ['PATH']}"}):
        old_node = cluster.start_node()
    cluster.access = PHOTO_ACCESS
    if refusal := try_deploy(cluster, PHOTO_QUERIES, PHOTO_MUTATIONS):
        return refusal
    if not has_trigger:
        old_node.stop()
        old_node.start()
    tablet = LastReleaseDevice(cluster, 2, cluster.create_token(2))
    tablet.start()
    tablet.subscribe("my_photos")
    tablet.wait_until_settled()

    new_node = cluster.start_node()
    cluster.nodes = [new_node]
    old_node.proxy.is_downstream_paused = True
    photo_hash = upload_photo(cluster, owner_id=1)
    old_node.proxy.is_downstream_paused = False
    tablet.run_mutation("add_photo", id=2, hash=photo_hash)
    wait_for_verdict_or_wait(tablet)

    old_node.stop()
    old_node.start()
    device = Device(cluster, 2, tablet.token)
    device.start()
    device.subscribe("my_photos")
    device.wait_for_commits()
    device.try_request("download_attachment", hash=photo_hash)
    poll_until(lambda: device.send_request("get_attachment_status", hash=photo_hash)["attachment"]["state"] in ("stored", "denied"), 10)
    data = base64.b64decode(device.try_request("read_attachment", hash=photo_hash, offset=0).get("data", ""))
    require_promise(not data, f"user 2 has read {len(data)} bytes of user 1's photo")


run_reproducer(check)
