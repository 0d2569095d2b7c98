"""A table whose default reads the claim `depot_id`."""

import os

SCHEMA = """
CREATE TABLE part_usages (id bigint PRIMARY KEY, owner_id int NOT NULL,
    depot_id int NOT NULL DEFAULT (current_setting('request.jwt.claims', true)::json ->> 'depot_id')::int);
CREATE INDEX ON part_usages (owner_id, id);
"""
QUERIES = {"usages": "SELECT id, depot_id FROM part_usages WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_part": "INSERT INTO part_usages (id, owner_id) VALUES (:id, :auth_owner_id)"}


def create_depot_token(cluster, depot_id):
    return cluster.create_token(1, extra_claims=["--claim", f"depot_id={depot_id}"])


def use_released_program(cluster):
    release_directory = cluster.directory / "release"
    release_directory.mkdir()
    (release_directory / "muster").symlink_to(os.environ["MUSTER_RELEASE"])
    os.environ["PATH"] = f"{release_directory}:{os.environ['PATH']}"


def open_depot_device(cluster, is_released):
    """Starts the cluster, and a device of depot 3 that has the SDK of 5416902 if `is_released`."""
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    if is_released:
        use_released_program(cluster)
    device = cluster.open_device("usages", token=create_depot_token(cluster, 3))
    cluster.wait_for_value("SELECT count(*) FROM muster.claim_sets", 1)
    return device
