"""After an application update that adds a column to a parent query, an offline device
still shows the rows and counts of the derived queries that now read the column, and no null in its place.

Control: the parent selects the column in both versions.
"""

from harness import require_promise, run_reproducer
from offline_support import MUTATIONS, SCHEMA, format_result, open_bundled_device, update_application

PARENT = "SELECT id, title{} FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"
OLD_DERIVED = {
    "first_jobs": "SELECT id, title FROM my_jobs WHERE id < 4 ORDER BY id",
    "first_job_count": "SELECT count(*) AS job_count FROM my_jobs WHERE id < 4",
    "job_detail": "SELECT id, title FROM my_jobs WHERE id = 2",
}
NEW_DERIVED = {
    "first_jobs": "SELECT id, title FROM my_jobs WHERE id < 4 AND status <> 'closed' ORDER BY id",
    "first_job_count": "SELECT count(*) AS job_count FROM my_jobs WHERE id < 4 AND status <> 'closed'",
    "job_detail": "SELECT id, title, status FROM my_jobs WHERE id = 2",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"my_jobs": PARENT.format("" if has_trigger else ", status"), **OLD_DERIVED}, MUTATIONS)
    device = open_bundled_device(cluster, *OLD_DERIVED)
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="edited")
    # Both versions of these two queries have the same result in PostgreSQL.
    expected_rows = {name: device.get_rows(name) for name in ("first_jobs", "first_job_count")}
    assert len(expected_rows["first_jobs"]) == 3
    update_application(cluster, device, {"my_jobs": PARENT.format(", status"), **NEW_DERIVED})
    failed_names = [name for name, rows in expected_rows.items() if device.get_rows(name) != rows]
    detail = device.last_results["job_detail"]
    is_unknown = any("status" in row["unknown_columns"] for row in detail.get("pending_rows", []))
    if not detail["rows"] or detail["rows"][0].get("status", "assigned") != "assigned" and not is_unknown:
        failed_names.append("job_detail")
    require_promise(not failed_names, "; ".join(f"{name}: {format_result(device.last_results[name])}" for name in failed_names))


run_reproducer(check)
