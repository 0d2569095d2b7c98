"""Definitions that the last release deployed get their own transactions and bindings from the upgrade alone.

A device of that release has pending writes, and its claims change. A new node migrates the database,
and nothing is deployed again. A migration then captures a name of one mutation.
Control: there is no such migration.
"""

import os

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE assignments (number int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE drafts (id int PRIMARY KEY, job_id int NOT NULL REFERENCES assignments, body text NOT NULL, author_id int NOT NULL DEFAULT 1);
CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, taken_at timestamptz NOT NULL DEFAULT now() UNIQUE);
INSERT INTO assignments VALUES (1, 1);
INSERT INTO drafts VALUES (1, 1, 'draft')"""
OWN_JOBS = "EXISTS (SELECT FROM assignments WHERE number = job_id AND owner_id = :auth_owner_id)"
QUERIES = {"readings": "SELECT id FROM readings WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "set_drafts": f"UPDATE drafts SET body = :body WHERE author_id = :auth_owner_id AND {OWN_JOBS}",
    "add_reading": "INSERT INTO readings (id, owner_id) SELECT :id, :auth_owner_id WHERE CAST(:auth_role AS text) IN ('member', 'lead')",
}
READING_COUNT = 20


def check(cluster, has_trigger):
    def create_token(role):
        return cluster.create_token(1, extra_claims=["--claim", f"role={role}"])

    new_path, release_directory = os.environ["PATH"], cluster.directory / "release"
    cluster.start_database(SCHEMA)
    release_directory.mkdir()
    (release_directory / "muster").symlink_to(os.environ["MUSTER_RELEASE"])
    os.environ["PATH"] = f"{release_directory}:{new_path}"
    cluster.deploy_application(QUERIES, MUTATIONS)
    node = cluster.start_node()
    devices = [cluster.open_device("readings", token=create_token("member")) for _ in range(2)]
    for index, device in enumerate(devices):
        device.set_online(False)
        for number in range(READING_COUNT):
            device.run_mutation("add_reading", id=index * READING_COUNT + number)
    devices[1].run_mutation("set_drafts", body="edited")
    os.environ["PATH"] = new_path
    node.stop()
    node.start()
    devices[1].restart("--offline")
    devices[0].restart()
    devices[0].wait_until_settled()

    if has_trigger:
        cluster.run_sql("ALTER TABLE assignments ADD job_id int")
    devices[1].send_request("set_token", token=create_token("lead"))
    devices[1].set_online(True)
    if has_trigger:
        wait_until(lambda: (status := devices[1].get_status())["blocked_write"] or not status["pending_write_count"], "the write waits")
        cluster.run_sql("ALTER TABLE assignments DROP job_id")
    devices[1].wait_until_settled()
    actual = cluster.run_sql("SELECT (SELECT count(*) FROM readings), body FROM drafts")
    rejections = [rejection["code"] for device in devices for rejection in device.get_rejections()]
    require_promise((actual, rejections) == (f"{2 * READING_COUNT}|edited", []), f"the data is {actual}, and the rejections are {rejections}")


run_reproducer(check)
