"""A `policies of:` query fails once row-level security is disabled on a table that its declared function reads.

Control: the same function in LANGUAGE sql.
"""

from access_finds_support import AUTH_SCHEMA
from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

NOTES = "(SELECT string_agg(body, ', ' ORDER BY id) FROM notes WHERE notes.topic = $1)"
SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, topic text NOT NULL);
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, topic text NOT NULL, body text NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'pumps');
INSERT INTO notes VALUES (1, 1, 'pumps', 'own'), (2, 2, 'pumps', 'secret');
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON jobs USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
CREATE POLICY own ON notes USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
GRANT SELECT ON jobs, notes TO authenticated;
CREATE FUNCTION list_notes(text) RETURNS text STABLE LANGUAGE {body};
"""


def check(cluster, has_trigger):
    cluster.access = "policies of: authenticated\n" + "function: list_notes reads notes\n" * has_trigger
    body = f"plpgsql AS $$ BEGIN RETURN {NOTES}; END $$" if has_trigger else f"sql AS $$ SELECT {NOTES} $$"
    cluster.start_database(AUTH_SCHEMA + SCHEMA.format(body=body))
    if refusal := try_deployment(cluster, {"jobs": "SELECT id, list_notes(topic) AS notes FROM jobs"}, {}):
        assert has_trigger, refusal
        return "(refused)"
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    assert fetch_result(device, "jobs")["rows"] == [{"id": 1, "notes": "own"}], device.last_results
    cluster.run_sql("ALTER TABLE notes DISABLE ROW LEVEL SECURITY; UPDATE notes SET body = 'own, edited' WHERE id = 1")
    cluster.wait_for_nodes()
    device.wait_for_commits()
    result = device.last_results["jobs"]
    require_promise("secret" not in str(device.events), f"the device of owner 1 shows {result['rows']} as {result['status']}")


run_reproducer(check)
