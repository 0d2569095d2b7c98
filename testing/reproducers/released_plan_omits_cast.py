"""A cast that 5416902 left out of a plan is missing from a `current` result if nodes are upgraded without a deployment.

That release compiles the query to the same catalog with and without the cast, so a node cannot recognize it.

Control: the application is deployed again first, as the changelog says.
"""

import os

from access_support import fetch_result
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE DOMAIN seconds AS timestamptz(0);
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, ended_at timestamptz);
INSERT INTO visits VALUES (1, 1, '2030-01-01 10:59:59.7Z');
"""
QUERY = "SELECT id, ended_at{} FROM visits WHERE owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    release = os.environ["MUSTER_RELEASE"]
    for program, cast in [(release, ""), (release, "::seconds")] + [("muster", "::seconds")] * (not has_trigger):
        cluster.queries = {"visits": QUERY.format(cast)}
        run_command(program, "deploy", cluster.write_application(cluster.queries, {}), "--database-url", cluster.database.url, "--keep-old")
        assert program != release or cluster.run_sql("SELECT count(*) FROM muster.catalogs") == "1"
        if not cast:
            catalog_path = cluster.export_catalog()
    cluster.start_node()
    device = cluster.open_device(options=("--catalog", catalog_path))
    require_promise(fetch_result(device, "visits")["status"] == "error" or not device.find_difference("visits"), device.find_difference("visits"))


run_reproducer(check, known_failure="visits is current")
