"""An updated device replaces the catalog that an old node has sent it without the new release's members.

Control: the device does not connect between the deployment and the node's restart. It needs MUSTER_LAST_RELEASE (0.3.0).
"""

import os
import signal
import subprocess

from harness import OWN_ROW, Device, Node, require_promise, run_command, run_reproducer, start_process, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, rank int NOT NULL DEFAULT 0);
INSERT INTO jobs VALUES (1, 1, 'old');
"""
QUERIES = {"my_jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"rename_job": f"UPDATE jobs SET title = :title {OWN_ROW}"}
NEW_QUERIES = {**QUERIES, "top_jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY rank, id LIMIT 3"}
NEW_MUTATIONS = {**MUTATIONS, "add_jobs": """INSERT INTO jobs (id, owner_id, title)
    SELECT item.id, :auth_owner_id, item.title FROM jsonb_to_recordset(:items) AS item (id int, title text)"""}


class UpdatedDevice(Device):
    is_updated = False

    def get_command(self):
        command = super().get_command()
        return command if self.is_updated else [os.environ["MUSTER_LAST_RELEASE"], *command[1:]]


def check(cluster, has_trigger):
    release = os.environ["MUSTER_LAST_RELEASE"]
    cluster.start_database(SCHEMA)
    cluster.queries = NEW_QUERIES
    run_command(release, "deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    node = Node(cluster, cluster.database.url, {})
    cluster.nodes.append(node)
    with open(node.log_path, "a") as log_file:
        node.process = start_process(cluster.stack, release, "serve", "--config", node.directory / "muster.toml",
                                     stdout=log_file, stderr=subprocess.STDOUT)
    wait_until(node.is_ready, "the old node is ready")
    device = UpdatedDevice(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("my_jobs")
    device.wait_until_settled()
    device.stop()

    cluster.deploy_application(NEW_QUERIES, NEW_MUTATIONS)
    wait_until(lambda: "deployed=2" in node.log_path.read_text(), "the old node has loaded the new catalog")
    if has_trigger:
        device.start()
        device.wait_until_settled()
        device.stop()
    node.stop(signal.SIGTERM)
    node.start()
    if not has_trigger:
        device.start()
        device.wait_until_settled()
        device.stop()

    device.is_updated = True
    device.start()
    device.wait_until_settled()
    device.subscribe("top_jobs")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="renamed")
    top_jobs = {name: device.last_results["top_jobs"][name] for name in ("rows", "is_awaiting_confirmation")}
    device.run_mutation("add_jobs", items=[{"id": 2, "title": "new"}])
    device.wait_until_idle()
    require_promise(device.get_ids("my_jobs") == [1, 2] and top_jobs["rows"][0]["title"] == "renamed",
                    f"with a pending rename of job 1, top_jobs is {top_jobs}; with a pending insert of job 2, my_jobs has {device.get_ids('my_jobs')}")


run_reproducer(check)
