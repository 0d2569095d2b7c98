"""`muster uninstall` refuses to drop an application's function that reads Muster's tables, also if its schema's name begins with `muster_`.

Control: the function's schema has another name.
"""

from harness import run_reproducer
from key_move_support import require_failure
from operator_support import run_muster


def check(cluster, has_trigger):
    schema = "muster_reports" if has_trigger else "reports"
    cluster.start_database("CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL)")
    cluster.deploy_application({"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}, {})
    cluster.run_sql(f"CREATE SCHEMA {schema}; CREATE FUNCTION {schema}.count_rejections() RETURNS bigint RETURN (SELECT count(*) FROM muster.rejections)")
    require_failure(lambda: run_muster(cluster, "uninstall", "--discard-write-streams"), f"{schema}.count_rejections")


run_reproducer(check)
