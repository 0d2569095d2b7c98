"""An IMMUTABLE function can call another by an unqualified name.

Control: the function's body qualifies the name.
"""

from database_support import require_settled, try_deploy
from harness import TICKET_MUTATIONS, TICKET_SCHEMA, run_reproducer

FUNCTIONS = """
CREATE FUNCTION squeeze_spaces(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN replace(value, ' ', ''); END $$;
CREATE FUNCTION normalize_title(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN upper({schema}squeeze_spaces(value)); END $$;
"""
QUERIES = {"titles": "SELECT id, normalize_title(title) AS title FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + FUNCTIONS.format(schema="" if has_trigger else "public."))
    if refusal := try_deploy(cluster, QUERIES, TICKET_MUTATIONS):
        return refusal
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("titles")
    require_settled(device)


run_reproducer(check)
