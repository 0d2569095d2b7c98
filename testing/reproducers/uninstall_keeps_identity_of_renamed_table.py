"""`muster uninstall` restores the replica identity of a table that was renamed.

Control: the table has the new name from the start.
"""

from harness import require_promise, run_reproducer
from operator_support import run_muster

QUERY = "SELECT id FROM {} WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    first_name = "tickets" if has_trigger else "jobs"
    cluster.start_database(f"CREATE TABLE {first_name} (id int PRIMARY KEY, owner_id int NOT NULL)")
    cluster.deploy_application({"my_jobs": QUERY.format(first_name)}, {})
    cluster.run_sql("ALTER TABLE IF EXISTS tickets RENAME TO jobs")
    run_muster(cluster, "deploy", cluster.write_application({"my_jobs": QUERY.format("jobs")}, {}), "--retire-old")
    run_muster(cluster, "uninstall", "--discard-write-streams")
    identity = cluster.run_sql("SELECT relreplident FROM pg_class WHERE oid = 'jobs'::regclass")
    require_promise(identity == "d", f"relreplident is {identity!r}, and was 'd' before the first deployment")


run_reproducer(check)
