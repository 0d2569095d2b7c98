"""An IMMUTABLE function that compares `citext` values has the operators of the deployment's search path.

Control: the function has its own `SET search_path = public`.
"""

from database_support import require_settled, try_deploy
from harness import run_reproducer

SCHEMA = """
CREATE EXTENSION citext;
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status citext NOT NULL, title text NOT NULL);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs VALUES (1, 1, 'Open', 'job'), (2, 1, 'STARTED', 'job'), (3, 1, 'Closed', 'job');
CREATE FUNCTION is_active(status citext) RETURNS boolean LANGUAGE sql IMMUTABLE {setting} AS $$
    SELECT status = 'open' OR status = 'started'
$$;
"""
QUERIES = {"active_jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id AND is_active(status) ORDER BY id"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(setting="" if has_trigger else "SET search_path = public"))
    if refusal := try_deploy(cluster, QUERIES, MUTATIONS):
        return refusal
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("active_jobs")
    require_settled(device, is_error_allowed=has_trigger)


run_reproducer(check)
