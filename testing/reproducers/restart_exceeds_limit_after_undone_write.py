"""A restart adds no row to a list if a job was closed and reopened, and only the first write is decided.

Control: neither write is decided.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import OWN_JOB, SCHEMA

WAIT_SQL = """
CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'wait' USING ERRCODE = '55P03'; END$$;
CREATE TRIGGER delay_write BEFORE UPDATE ON jobs FOR EACH ROW WHEN (new.status = '{}') EXECUTE FUNCTION delay_write()"""
QUERIES = {"top_jobs": """SELECT id, title, priority FROM jobs WHERE owner_id = :auth_owner_id AND status = 'assigned'
    ORDER BY priority, id LIMIT 3"""}
MUTATIONS = {"set_status": f"UPDATE jobs SET status = :status {OWN_JOB}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + WAIT_SQL.format("assigned" if has_trigger else "closed"), QUERIES, MUTATIONS)
    device = cluster.open_device("top_jobs")
    device.set_online(False)
    for status in ("closed", "assigned"):
        device.run_mutation("set_status", id=1, status=status)
    device.set_online(True)
    wait_until(lambda: device.get_status()["blocked_write"] and device.last_results["top_jobs"]["watermark"] == has_trigger, "a write waits")
    expected = device.get_ids("top_jobs")
    device.restart("--offline")
    require_promise(device.get_ids("top_jobs") == expected, f"a restart changed {expected} to {device.get_ids('top_jobs')}")


run_reproducer(check)
