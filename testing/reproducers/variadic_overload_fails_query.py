"""P4: a query that calls an IMMUTABLE polymorphic function works beside a STABLE variadic overload with other parameters.

Control: the STABLE function has another name.
"""

from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE FUNCTION first_item(items anyarray) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT items[1]';
CREATE FUNCTION {stable_name}(pattern text, VARIADIC instants timestamptz[]) RETURNS text LANGUAGE sql STABLE
    AS 'SELECT to_char(instants[1], pattern)';
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, skills text[] NOT NULL, note text);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs VALUES (1, 1, ARRAY['gas', 'water']), (2, 1, ARRAY['water']);
"""
QUERIES = {"gas_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id AND first_item(skills) = 'gas' ORDER BY id"}
MUTATIONS = {"set_note": "UPDATE jobs SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(stable_name="first_item" if has_trigger else "format_first_item"), QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("gas_jobs")
    require_settled(device)


run_reproducer(check)
