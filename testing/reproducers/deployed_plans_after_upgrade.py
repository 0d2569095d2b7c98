"""After an upgrade, the queries that the last release deployed are right or fail, and are right after a deployment.

That release ran calls without the search path, compiled a LEFT JOIN on a one-to-many child wrongly, and omitted the
precision of a generated column. Its other left joins and generated columns must continue.

Control: the new version deploys the queries.
"""

import os

from database_support import require_settled
from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE SCHEMA extensions;
CREATE EXTENSION citext SCHEMA extensions;
ALTER DATABASE postgres SET search_path = public, extensions;
CREATE TABLE rates (id int PRIMARY KEY, price int NOT NULL);
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, rate_id int REFERENCES rates, email extensions.citext, ended_at timestamptz,
    rounded_at timestamptz(0) GENERATED ALWAYS AS (ended_at) STORED, copied_at timestamptz GENERATED ALWAYS AS (ended_at) STORED,
    login extensions.citext DEFAULT 'ann@example.com');
CREATE TABLE visits (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, is_billable boolean NOT NULL, owner_id int NOT NULL DEFAULT 1);
INSERT INTO rates VALUES (1, 50);
INSERT INTO jobs VALUES (1, 1, 1, 'Ann@Example.com', '2030-01-01 10:59:59.7Z');
INSERT INTO visits VALUES (1, 1, true), (2, 1, false);
"""
OWN_JOBS = "FROM jobs WHERE owner_id = :auth_owner_id"
PRICES_SQL = """SELECT j.id, v.id AS visit_id, r.price FROM jobs j LEFT JOIN visits v ON v.job_id = j.id AND v.owner_id = :auth_owner_id
                LEFT JOIN rates r ON r.id = j.rate_id AND {condition} WHERE j.owner_id = :auth_owner_id ORDER BY j.id, v.id"""
RIGHT_QUERIES = {
    "same_address": f"SELECT id {OWN_JOBS} AND email IS NOT DISTINCT FROM login",
    "positive_prices": PRICES_SQL.format(condition="CASE WHEN r.price > 0 THEN true END"),
    "copied_jobs": f"SELECT id {OWN_JOBS} AND copied_at < '2030-01-01 11:00Z'",
}
WRONG_QUERIES = {
    "billable_prices": PRICES_SQL.format(condition="v.is_billable"),
    "rounded_jobs": f"SELECT id {OWN_JOBS} AND rounded_at = '2030-01-01 11:00Z'",
}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.queries = RIGHT_QUERIES | WRONG_QUERIES
    directory = cluster.write_application(cluster.queries, {})
    run_command(os.environ["MUSTER_RELEASE"] if has_trigger else "muster", "deploy", directory, "--database-url", cluster.database.url)
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device()
    for name in RIGHT_QUERIES:
        device.subscribe(name)
    require_settled(device)
    for name in WRONG_QUERIES:
        device.subscribe(name)
        wait_until(lambda: device.last_results[name]["status"] in ("current", "error"), f"{name} is current or has failed")
    require_settled(device, is_error_allowed=has_trigger)
    wrong_results = [result for name in WRONG_QUERIES for result in device.list_results(name) if result["status"] == "current"]
    require_promise(not (has_trigger and wrong_results), f"an old plan was current: {wrong_results[:1]}")
    run_command("muster", "deploy", directory, "--database-url", cluster.database.url, "--keep-old")
    require_settled(device)


run_reproducer(check)
