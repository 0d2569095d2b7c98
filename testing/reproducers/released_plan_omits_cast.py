"""Regression test: a plan from which 5416902 left out a construct is not `current` and wrong if nodes are upgraded without a deployment.

That release gives other SQL the same plan, so those queries fail too, until they are deployed again. The others continue.

Control: the application is deployed again first, as the changelog says.
"""

import os

from access_support import fetch_result
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE EXTENSION citext;
CREATE DOMAIN seconds AS timestamptz(0);
CREATE FUNCTION get_kind(text) RETURNS text IMMUTABLE RETURN 'text';
CREATE FUNCTION get_kind(varchar) RETURNS text IMMUTABLE RETURN 'varchar';
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, ended_at timestamptz, email citext, code char(3), name varchar(9),
                     note text, title varchar(5), hours int NOT NULL);
INSERT INTO visits VALUES (1, 1, '2030-01-01 10:59:59.7Z', 'A', 'a', 'B', 'a', 'short', 2), (2, 1, NULL, NULL, 'abc', NULL, NULL, NULL, 2);
"""
OWN_VISITS = "FROM visits WHERE owner_id = :auth_owner_id"
INCOMPLETE_QUERIES = {
    "domain_cast": f"SELECT id, ended_at::seconds {OWN_VISITS}",
    "citext_string": f"SELECT id, z = email AS y FROM (SELECT id, email, 'a' AS z {OWN_VISITS}) s",
    "char_string": f"SELECT id, z = code AS y FROM (SELECT id, code, 'a ' AS z {OWN_VISITS}) s",
    "long_char_string": f"SELECT id, z = code AS y FROM (SELECT id, code, 'abc ' AS z {OWN_VISITS}) s",
    "overload": f"SELECT id, get_kind(name) {OWN_VISITS}",
    "collation": f'SELECT id, z < note COLLATE "en-x-icu" AS y FROM (SELECT id, name COLLATE "C" AS z, note {OWN_VISITS}) s',
    "widened_cast": f"SELECT id, title::varchar(5) {OWN_VISITS}",
}
UNAFFECTED_QUERIES = {"names": f"SELECT id, name, email {OWN_VISITS} AND note = 'a' ORDER BY name"}
AMBIGUOUS_QUERIES = {"end_times": f"SELECT id, ended_at {OWN_VISITS} AND email = 'a' AND name < 'z'"}
QUERIES = INCOMPLETE_QUERIES | UNAFFECTED_QUERIES | AMBIGUOUS_QUERIES | {
    "visit_hours": f"SELECT id, hours {OWN_VISITS}", "timed_visits": "SELECT count(hours) FROM visit_hours"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    arguments = ["deploy", cluster.write_application(QUERIES, {}), "--database-url", cluster.database.url, "--keep-old"]
    run_command(os.environ["MUSTER_RELEASE"], *arguments)
    catalog_path = cluster.export_catalog()
    if not has_trigger:
        run_command("muster", *arguments)
    cluster.run_sql("ALTER TABLE visits ALTER title TYPE varchar(20), ALTER hours DROP NOT NULL; UPDATE visits SET title = 'a longer one', hours = NULL")
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device(*UNAFFECTED_QUERIES, options=("--catalog", catalog_path))
    differences = [device.find_difference(name) for name in INCOMPLETE_QUERIES if fetch_result(device, name)["status"] != "error"]
    require_promise(not any(differences), differences)
    result = fetch_result(device, "timed_visits")
    require_promise(result["status"] == "error" or result["rows"] == [{"count": 0}], f"timed_visits is {result}")
    run_command("muster", *arguments)
    device.subscribe(*AMBIGUOUS_QUERIES)
    device.wait_until_settled(*AMBIGUOUS_QUERIES)


run_reproducer(check)
