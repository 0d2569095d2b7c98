"""A default stores the newer claim for a pending write of a device that has the SDK of 5416902, with no rejection.

Such a device does not send the claims under which it made the write. Control: the claim does not change.
"""

import os

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE part_usages (id bigint PRIMARY KEY, owner_id int NOT NULL,
    depot_id int NOT NULL DEFAULT (current_setting('request.jwt.claims', true)::json ->> 'depot_id')::int);
CREATE INDEX ON part_usages (owner_id, id);
"""
QUERIES = {"usages": "SELECT id, depot_id FROM part_usages WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_part": "INSERT INTO part_usages (id, owner_id) VALUES (:id, :auth_owner_id)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    release_directory = cluster.directory / "release"
    release_directory.mkdir()
    (release_directory / "muster").symlink_to(os.environ["MUSTER_RELEASE"])
    os.environ["PATH"] = f"{release_directory}:{os.environ['PATH']}"
    device = cluster.open_device("usages", token=cluster.create_token(1, extra_claims=["--claim", "depot_id=3"]))
    device.set_online(False)
    device.run_mutation("log_part", id=1)
    device.token = cluster.create_token(1, extra_claims=["--claim", f"depot_id={4 if has_trigger else 3}"])
    device.restart()
    device.wait_until_settled()
    depot_id = cluster.run_sql("SELECT depot_id FROM part_usages")
    require_promise(depot_id == "3" or (depot_id == "" and device.get_rejections()),
                    f"depot_id is {depot_id!r}; expected 3 or a rejection")


run_reproducer(check, known_failure="expected 3 or a rejection")
