"""OPS-4, UPG-2, AT2: an application whose catalog predates `attachments:` may write back a hash that its query has returned.

Such a device sends no proofs. With `--released`, it is of 0.3.0 and has no bundled catalog.

Control: the device bundles the new catalog.
"""

import base64
import sys

from database_support import require_verdicts, try_deploy
from harness import OWN_ROW, Device, require_promise, run_reproducer
from operator_finds_support import list_reports
from release_support import LastReleaseDevice

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, notes text, signature text);
INSERT INTO jobs VALUES (1, 1);
"""
QUERIES = {"my_jobs": "SELECT id, notes, signature FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"save_job": f"UPDATE jobs SET notes = :notes, signature = :signature {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    old_catalog = cluster.export_catalog()
    cluster.access += "\nattachments: jobs.signature"
    if refusal := try_deploy(cluster, QUERIES, MUTATIONS):
        return refusal
    cluster.wait_for_nodes()
    new_device = cluster.open_device("my_jobs")
    signature = new_device.send_request("add_attachment", data=base64.b64encode(b"signature").decode())["attachment"]["hash"]
    new_device.run_mutation("save_job", id=1, notes="signed", signature=signature)
    new_device.wait_until_settled()

    if has_trigger and "--released" in sys.argv:
        device = LastReleaseDevice(cluster, 1, cluster.create_token(1))
    else:
        device = Device(cluster, 1, cluster.create_token(1), ["--catalog", old_catalog if has_trigger else cluster.export_catalog()])
    device.start()
    device.subscribe("my_jobs")
    device.wait_until_settled()
    device.run_mutation("save_job", id=1, notes="the valve leaks", signature=device.get_rows("my_jobs")[0]["signature"])
    require_verdicts(device)
    require_promise(cluster.run_sql("SELECT notes FROM jobs") == "the valve leaks", f"the edit is not applied: {list_reports(device)}")


run_reproducer(check)
