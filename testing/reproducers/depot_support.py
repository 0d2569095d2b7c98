"""A table whose default reads the claim `depot_id`."""

SCHEMA = """
CREATE TABLE part_usages (id bigint PRIMARY KEY, owner_id int NOT NULL,
    depot_id int NOT NULL DEFAULT (current_setting('request.jwt.claims', true)::json ->> 'depot_id')::int);
CREATE INDEX ON part_usages (owner_id, id);
"""
QUERIES = {"usages": "SELECT id, depot_id FROM part_usages WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_part": "INSERT INTO part_usages (id, owner_id) VALUES (:id, :auth_owner_id)"}


def create_depot_token(cluster, depot_id):
    return cluster.create_token(1, extra_claims=["--claim", f"depot_id={depot_id}"])
