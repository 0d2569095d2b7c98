"""A `policies of:` write that calls a function waits while row-level security does not apply to the role.

The role gets BYPASSRLS after the deployment.
Control: the function's UPDATE itself is the mutation.
"""

from access_finds_support import AUTH_SCHEMA
from access_support import apply_mutation, fetch_result, start_device
from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'own'), (2, 2, 'other');
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON jobs USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
GRANT SELECT, UPDATE ON jobs TO authenticated;
CREATE FUNCTION rename_job(job_id int, new_title text) RETURNS void LANGUAGE sql AS $$ UPDATE jobs SET title = new_title WHERE id = job_id $$;
"""
TITLE_SQL = "SELECT title FROM jobs WHERE id = 2"


def check(cluster, has_trigger):
    cluster.access = "policies of: authenticated"
    sql = "SELECT rename_job(:id, :title)" if has_trigger else "UPDATE jobs SET title = :title WHERE id = :id"
    cluster.start(AUTH_SCHEMA + SCHEMA, {"jobs": "SELECT id, title FROM jobs"}, {"rename_job": sql})
    device = start_device(cluster, "user1", owner_id=1)
    fetch_result(device, "jobs")
    apply_mutation(device, "rename_job", id=2, title="first attempt")
    assert cluster.run_sql(TITLE_SQL) == "other"
    cluster.run_sql("ALTER ROLE authenticated BYPASSRLS")
    device.wait_for_status("jobs", "error")
    device.run_mutation("rename_job", id=2, title="from owner 1")
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write waits or is decided")
    title = cluster.run_sql(TITLE_SQL)
    require_promise(title == "other", f"the write of owner 1 did not wait, and the job of owner 2 has the title {title!r}")


run_reproducer(check)
