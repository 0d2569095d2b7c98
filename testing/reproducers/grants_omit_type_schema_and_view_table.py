"""The output of `muster grants` covers the schema of a query's enum, and the table under a mutation's security_invoker view.

Control: the enum is in the schema public, and the view runs as its owner.
"""

from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer, wait_until
from operator_support import run_muster

SCHEMA = """
CREATE ROLE node LOGIN;
CREATE SCHEMA kinds;
CREATE TYPE {type_schema}.job_status AS ENUM ('open', 'closed');
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, status {type_schema}.job_status NOT NULL);
CREATE TABLE licenses (owner_id int PRIMARY KEY, is_valid boolean NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'own', 'open');
INSERT INTO licenses VALUES (1, true);
CREATE VIEW job_list AS SELECT * FROM jobs;
CREATE VIEW valid_licenses WITH (security_invoker = {is_invoker}) AS SELECT owner_id FROM licenses WHERE is_valid;
"""
QUERIES = {name: f"SELECT id FROM {table} WHERE owner_id = :auth_owner_id AND status = :status"
           for name, table in (("maintained_jobs", "jobs"), ("reexecuted_jobs", "job_list"))}
MUTATIONS = {"rename_job": """SELECT 1 FROM valid_licenses WHERE owner_id = :auth_owner_id;
UPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id"""}


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA.format(type_schema="kinds" if has_trigger else "public", is_invoker=has_trigger))
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    device = start_device(cluster, "user1", owner_id=1)
    results = [fetch_result(device, name, status="open") for name in QUERIES]
    problems = [result["message"] for result in results if result["status"] == "error"]
    device.run_mutation("rename_job", id=1, title="new")
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write waits or is decided")
    if blocked_write := device.get_status()["blocked_write"]:
        problems.append(f"the write waits: {blocked_write['reason']}")
    require_promise(not problems, f"with the printed privileges: {problems}")


run_reproducer(check)
