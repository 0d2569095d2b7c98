"""Regression test: the notes of the sites of a depot's jobs, as 5416902 deployed them, stay served although a note refers to its author.

Control: the notes have no author.
"""

import os

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE technicians (id int PRIMARY KEY, depot_id int NOT NULL);
CREATE TABLE sites (id int PRIMARY KEY);
CREATE TABLE jobs (id int PRIMARY KEY, depot_id int NOT NULL, site_id int NOT NULL REFERENCES sites);
CREATE TABLE site_notes (id int PRIMARY KEY, site_id int NOT NULL REFERENCES sites{});
INSERT INTO sites VALUES (1), (2);
INSERT INTO jobs VALUES (1, 1, 1), (2, 2, 2);
INSERT INTO site_notes VALUES (1, 1), (2, 2);
"""
QUERIES = {"depot_notes": "SELECT id FROM site_notes WHERE site_id IN (SELECT site_id FROM jobs WHERE depot_id = :auth_depot_id)"}


def check(cluster, has_trigger):
    cluster.access = "link: sites.id -> site_notes.site_id"
    cluster.start_database(SCHEMA.format(", author_id int REFERENCES technicians" if has_trigger else ""))
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, {}), "--database-url", cluster.database.url)
    refusal = try_deployment(cluster, QUERIES, {})
    cluster.start_node()
    result = fetch_result(start_device(cluster, "user1", depot_id=1), "depot_notes")
    require_promise(not refusal and result["rows"] == [{"id": 1}], f"the unchanged query is refused, and {result['status']}: {refusal}")


run_reproducer(check)
