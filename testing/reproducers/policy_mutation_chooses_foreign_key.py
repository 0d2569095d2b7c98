"""A mutation under `policies of:` cannot choose a foreign key that gives a query access to a table without its policies.

The query reads `jobs` through a view of the table owner, and the mutation stores any :job_id in the referring row.
Control: the mutation replaces the policies with the same claim.
"""

from access_finds_support import AUTH_SCHEMA
from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL);
CREATE TABLE stars (owner_id int, job_id int REFERENCES jobs, PRIMARY KEY (owner_id, job_id));
INSERT INTO jobs VALUES (1, 1, 'own'), (2, 2, 'secret');
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
ALTER TABLE stars ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON jobs USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
CREATE POLICY own ON stars USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
CREATE VIEW starred_jobs AS SELECT s.owner_id, j.id, j.title FROM stars s JOIN jobs j ON j.id = s.job_id;
GRANT SELECT, INSERT ON jobs, stars, starred_jobs TO authenticated;
"""
QUERY = "SELECT id, title FROM starred_jobs WHERE owner_id = :auth_owner_id"
MUTATION = "INSERT INTO stars (owner_id, job_id) VALUES (:auth_owner_id, :job_id)"
ROLE_LINE = "-- policies of: authenticated\n"


def check(cluster, has_trigger):
    cluster.access = "policies of: authenticated" if has_trigger else ""
    cluster.start_database(AUTH_SCHEMA + SCHEMA)
    query, mutation = (QUERY, MUTATION) if has_trigger else (ROLE_LINE + QUERY, "-- replaces policies: stars\n" + MUTATION)
    if try_deployment(cluster, {"starred_jobs": query}, {"add_star": mutation}):
        return "(refused)"
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    fetch_result(device, "starred_jobs")
    apply_mutation(device, "add_star", job_id=2)
    device.wait_for_commits()
    require_promise("secret" not in str(device.events), f"the application was deployed, and the device of owner 1 shows {device.get_rows('starred_jobs')}")


run_reproducer(check)
