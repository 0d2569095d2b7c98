"""The output of `muster grants` lets a mutation's guard lock a row of another table with `FOR UPDATE`.

Control: the subquery has no locking clause.
"""

from database_support import require_verdicts
from harness import OWN_ROW, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE ROLE node LOGIN;
CREATE TABLE shifts (owner_id int PRIMARY KEY, is_open boolean NOT NULL);
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, is_closed boolean NOT NULL DEFAULT false);
INSERT INTO shifts VALUES (1, true);
INSERT INTO jobs VALUES (1, 1);
"""
QUERIES = {"my_jobs": "SELECT id, is_closed FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
CLOSE_JOB = f"UPDATE jobs SET is_closed = true {OWN_ROW} AND EXISTS (SELECT 1 FROM shifts WHERE shifts.owner_id = :auth_owner_id AND is_open {{}})"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {"close_job": CLOSE_JOB.format("FOR UPDATE" if has_trigger else "")})
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    device = cluster.open_device("my_jobs")
    device.run_mutation("close_job", id=1)
    require_verdicts(device)
    device.assert_no_rejection()


run_reproducer(check)
