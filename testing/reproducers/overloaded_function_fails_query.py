"""P4: a query that calls an immutable function without its default arguments deploys, and always fails with "no longer IMMUTABLE".

The function has a STABLE overload for records, as `ST_AsGeoJSON` of PostGIS has. No DDL has run.

Control: the call passes all arguments.
"""

from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE TABLE sites (id int PRIMARY KEY, owner_id int NOT NULL, height numeric);
CREATE INDEX ON sites (owner_id);
INSERT INTO sites VALUES (1, 1, 52.987);
CREATE FUNCTION format_site(numeric, digit_count int DEFAULT 1) RETURNS text IMMUTABLE RETURN round($1, $2)::text;
CREATE FUNCTION format_site(record, name text DEFAULT '') RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1::text; END $$;
"""


def check(cluster, has_trigger):
    call = "format_site(height)" if has_trigger else "format_site(height, 1)"
    cluster.start(SCHEMA, {"site_map": f"SELECT id, {call} AS label FROM sites WHERE owner_id = :auth_owner_id ORDER BY id"}, {})
    device = cluster.open_device()
    device.subscribe("site_map")
    require_settled(device)


run_reproducer(check)
