"""A blocked edit of a reassigned row, and an update that changes the row's list."""

from harness import require_promise, wait_until
from offline_support import MUTATIONS, OWN_JOB, SCHEMA, open_bundled_device, update_application, wait_until_current

SITE_SQL = """
CREATE TABLE sites (id int PRIMARY KEY, name text NOT NULL);
INSERT INTO sites VALUES (1, 'depot');
ALTER TABLE jobs ADD site_id int NOT NULL DEFAULT 1 REFERENCES sites;
CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'wait' USING ERRCODE = '55P03'; END$$;
CREATE TRIGGER delay_write BEFORE UPDATE OF title ON jobs EXECUTE FUNCTION delay_write()"""
ALL_JOBS = "SELECT id, title, status FROM jobs WHERE owner_id = :auth_owner_id"
PARENT = "SELECT j.id, j.title, j.status, j.site_id{} WHERE j.owner_id = :auth_owner_id"


def check_edited_row(cluster, parent_source, parent_condition="", is_held=False):
    """`parent_source` continues the select list of the new parent, and `parent_condition` its WHERE.

    With `is_held`, the list must stay at its earlier version until the verdict.
    """
    query = "SELECT id, title, status, site_id FROM jobs WHERE owner_id = :auth_owner_id AND status = 'assigned' ORDER BY id"
    cluster.start(SCHEMA + SITE_SQL, {"open_jobs": query}, MUTATIONS)
    device = open_bundled_device(cluster, "open_jobs")
    device.run_mutation("rename_job", id=1, title="edited")
    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id <= 2")
    wait_until(lambda: device.get_ids("open_jobs") == [1, 3, 4], "only the job without a write has left")
    update_application(cluster, device, {
        "my_jobs": PARENT.format(parent_source) + parent_condition,
        "open_jobs": "SELECT id, title FROM my_jobs WHERE status = 'assigned' ORDER BY id"})
    device.set_online(True)
    device.subscribe("my_jobs")
    device.wait_until_blocked()
    device.wait_for_status("my_jobs", "current")
    if not is_held:
        device.wait_for_status("open_jobs", "current")
    assert device.get_status()["pending_write_count"] == 1
    require_promise(1 in device.get_ids("open_jobs"), f"the edited job has left before its verdict: {device.get_ids('open_jobs')}")
    require_promise(not is_held or device.last_results["open_jobs"]["status"] == "stale", "the held list is not stale")
    cluster.run_sql("DROP TRIGGER delay_write ON jobs")
    wait_until_current(device)
    require_promise(device.get_ids("open_jobs") == [3, 4], f"after the verdict the list is {device.get_ids('open_jobs')}")


def check_closed_row(cluster, has_trigger, queries):
    """A blocked write closes job 1, which `has_trigger` reassigns. The update to `queries` narrows `job_list` to assigned jobs."""
    mutations = MUTATIONS | {"close_job": f"UPDATE jobs SET status = 'closed', title = 'done' {OWN_JOB}"}
    cluster.start(SCHEMA + SITE_SQL, {"job_list": ALL_JOBS + " ORDER BY id"}, mutations)
    device = open_bundled_device(cluster, "job_list")
    device.run_mutation("close_job", id=1)
    cluster.run_sql(f"UPDATE jobs SET owner_id = 2 WHERE id = 2 OR id = 1 AND {has_trigger}")
    wait_until(lambda: device.get_ids("job_list") == [1, 3, 4, 5], "only the job without a write has left")
    update_application(cluster, device, queries)
    device.set_online(True)
    device.wait_for_status("job_list", "current")
    assert device.get_status()["pending_write_count"] == 1
    require_promise(device.get_ids("job_list") == [3, 4], f"the list of assigned jobs is {device.get_rows('job_list')}")
