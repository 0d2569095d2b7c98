"""Regression test: the upgrade from 5416902 rejects no write of a mutation that has `-- rows: any`, as CHANGELOG.md says.

A device deletes an absent row by a citext key and inserts another, again and again, while `muster deploy` runs.
Control: the device is offline during the deployment.
"""

import os
import subprocess

from harness import require_promise, run_reproducer, start_process

SCHEMA = """
CREATE EXTENSION citext;
CREATE TABLE invitations (id int PRIMARY KEY, owner_id int NOT NULL, email citext NOT NULL UNIQUE);
CREATE TABLE members (id int PRIMARY KEY, owner_id int NOT NULL, email citext NOT NULL)"""
QUERIES = {"members": "SELECT id FROM members WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 5"}
DELETE_SQL = "DELETE FROM invitations WHERE email = :email AND owner_id = :auth_owner_id"
INSERT_SQL = "INSERT INTO members (id, owner_id, email) VALUES (:id, :auth_owner_id, :email)"


def check(cluster, has_trigger):
    new_path, release_directory = os.environ["PATH"], cluster.directory / "release"
    cluster.start_database(SCHEMA)
    release_directory.mkdir()
    (release_directory / "muster").symlink_to(os.environ["MUSTER_RELEASE"])
    os.environ["PATH"] = f"{release_directory}:{new_path}"
    cluster.deploy_application(QUERIES, {"add_member": f"{DELETE_SQL};\n{INSERT_SQL}"})
    cluster.start_node()
    device = cluster.open_device("members", options=("--catalog", cluster.export_catalog()))
    os.environ["PATH"] = new_path

    device.set_online(has_trigger)
    application = cluster.write_application(QUERIES, {"add_member": f"-- rows: any\n{DELETE_SQL};\n{INSERT_SQL}"})
    deployment = start_process(cluster.stack, "muster", "deploy", application, "--database-url", cluster.database.url,
                               stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    write_count = 0
    while deployment.poll() is None:
        write_count += 1
        device.run_mutation("add_member", id=write_count, email=f"{write_count}@example.com")
    assert deployment.returncode == 0, deployment.stderr.read()
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(not codes, f"{len(codes)} of {write_count} valid writes were rejected as {set(codes)}")


run_reproducer(check)
