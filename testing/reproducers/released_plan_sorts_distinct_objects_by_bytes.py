"""With a plan of 5416902, `jsonb_agg(DISTINCT jsonb_build_object(...))` has PostgreSQL's objects, but sorts their strings by bytes.

Control: the new version deploys the query.
"""

import os

from access_support import fetch_result
from harness import require_promise, run_command, run_reproducer

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, title text NOT NULL); INSERT INTO jobs VALUES (1, 'B'), (2, 'a'), (3, 'a')"
QUERIES = {"titles": "-- access: public\nSELECT jsonb_agg(DISTINCT jsonb_build_object('title', title)) AS items FROM jobs"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA, initdb_options=("--locale-provider=icu", "--icu-locale=en"))
    cluster.queries = QUERIES
    run_command(os.environ["MUSTER_RELEASE"] if has_trigger else "muster", "deploy", cluster.write_application(QUERIES, {}),
                "--database-url", cluster.database.url)
    cluster.start_node()
    device = cluster.open_device()
    [row] = fetch_result(device, "titles")["rows"]
    assert sorted(own["title"] for own in row["items"]) == ["B", "a"], row
    require_promise(not device.find_difference("titles"), device.find_difference("titles"))


run_reproducer(check, known_failure="titles is current")
