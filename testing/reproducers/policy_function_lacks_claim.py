"""A declared function gets the token's claims, as it would from a direct client.

A policy calls a PL/pgSQL helper that reads a claim which nothing else in the query reads.
Control: the same helper in LANGUAGE sql.
"""

import json

from access_finds_support import AUTH_SCHEMA, deploy_and_fetch, query_as_role
from harness import require_promise, run_reproducer

IS_GUEST = "coalesce((auth.jwt() ->> 'is_anonymous')::boolean, false)"
SCHEMA = """
CREATE TABLE documents (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, is_internal boolean NOT NULL);
INSERT INTO documents VALUES (1, 1, 'brochure', false), (2, 1, 'salaries', true), (3, 2, 'other team', false);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY team ON documents USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
CREATE POLICY guests ON documents AS RESTRICTIVE USING (NOT (is_internal AND is_guest()));
GRANT SELECT ON documents TO authenticated;
"""
QUERY = "SELECT id, title FROM documents ORDER BY id"
CLAIMS = {"owner_id": 1, "role": "authenticated", "is_anonymous": True}


def check(cluster, has_trigger):
    body = f"plpgsql AS $$ BEGIN RETURN {IS_GUEST}; END $$" if has_trigger else f"sql AS $$ SELECT {IS_GUEST} $$"
    cluster.access = "policies of: authenticated\n" + "function: is_guest reads nothing\n" * has_trigger
    cluster.start_database(f"{AUTH_SCHEMA} CREATE FUNCTION is_guest() RETURNS boolean STABLE LANGUAGE {body}; {SCHEMA}")
    expected_rows = query_as_role(cluster, QUERY, json.dumps(CLAIMS))
    result = deploy_and_fetch(cluster, "documents", QUERY, CLAIMS)
    assert has_trigger or result["status"] == "current", result
    if result and result["status"] == "current":
        require_promise(result["rows"] == expected_rows, f"a guest's device shows {result['rows']}; PostgreSQL returns {expected_rows} for its token")


run_reproducer(check)
