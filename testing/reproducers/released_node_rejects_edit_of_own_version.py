"""DW3, UPG-1: during a rolling upgrade, a write in doubt is applied if only its own device has changed its row. It was before the deployment.

A device of 0.4.0 sends no basis for its first pending write, and only a new node adds one (encode_bases in push/call.rs). The new muster.apply_push
then marks that write's version as unchecked, so after a rejection the next edit of its row is `dependency_rejected`. It needs MUSTER_RELEASE_0_4.
Control: the node has the new release.
"""

import os
from pathlib import Path
from unittest.mock import patch

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text CHECK (status <> ''), updated_at timestamptz);
INSERT INTO jobs VALUES (1, 1, 'open'), (2, 1, 'open');
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION set_updated_at();
"""
QUERIES = {"jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_status": f"UPDATE jobs SET status = :status {OWN_ROW}"}


def check(cluster, has_trigger):
    release_path = f"{Path(os.environ['MUSTER_RELEASE_0_4']).parent}:{os.environ['PATH']}"
    with patch.dict(os.environ, PATH=release_path):
        node = cluster.start(SCHEMA, QUERIES, MUTATIONS)
        cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
        device = cluster.open_device("jobs")
    device.set_online(False)
    for job_id, status in ((1, "started"), (2, ""), (1, "done")):
        device.run_mutation("set_status", id=job_id, status=status)
    cluster.deploy_application()
    if has_trigger:
        cluster.wait_for_nodes()
    else:
        node.stop()
        node.start()
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == ["23514"], f"a valid write is rejected, although the device is the only writer: {codes}")


run_reproducer(check, known_failure="is rejected")
