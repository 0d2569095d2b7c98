"""A `-- policies of:` query is still served after a dump is restored, and still fails when a policy really changes.

PostgreSQL prints `IN` on a varchar, and `BETWEEN`, differently after it has parsed its own dump.
Control: the dump is not restored.
"""

from harness import require_promise, run_reproducer, wait_until
from operator_support import run_muster

OWNER_SQL = "(current_setting('request.jwt.claims')::jsonb ->> 'owner_id')::int"
SCHEMA = f"""
CREATE ROLE reader;
CREATE TABLE teams (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE jobs (id int PRIMARY KEY, team_id int NOT NULL REFERENCES teams, status varchar(20) NOT NULL);
INSERT INTO teams VALUES (1, 1);
INSERT INTO jobs VALUES (1, 1, 'new'), (2, 1, 'assigned');
GRANT SELECT ON jobs, teams TO reader;
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON jobs TO reader
    USING (status IN ('new', 'assigned') AND EXISTS (SELECT FROM teams WHERE teams.id = jobs.team_id AND owner_id = {OWNER_SQL}));
CREATE POLICY valid ON jobs AS RESTRICTIVE TO reader USING (id BETWEEN 1 AND 9 AND team_id > 0)"""
QUERIES = {"jobs": "-- policies of: reader\nSELECT id FROM jobs ORDER BY id"}


def read_result(cluster):
    device = cluster.open_device()
    device.subscribe("jobs")
    wait_until(lambda: device.last_results["jobs"]["status"] in ("current", "error"), "a result or an error")
    return device.last_results["jobs"]


def check(cluster, has_trigger):
    node, database = cluster.start(SCHEMA, QUERIES, {}), cluster.database
    database.run_tool("pg_dump", "-Fc", "-f", database.directory / "backup.dump", database.url)
    node.stop()
    if has_trigger:
        database.run_tool("pg_restore", "--clean", "--if-exists", "-d", database.url, database.directory / "backup.dump")
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    result = read_result(cluster)
    require_promise(result["status"] == "current" and len(result["rows"]) == 2, f"no policy has changed, and the result is {result}")
    node.stop()
    cluster.run_sql("ALTER POLICY valid ON jobs USING (id BETWEEN 2 AND 9 AND team_id > 0)")
    node.start()
    require_promise(read_result(cluster)["status"] == "error", "the query is served after a change of its policy")


run_reproducer(check)
