"""Regression test: an edited row that is reassigned stays until its verdict, if an update derives its list from an equivalent parent (P3).

The parent has a join for an `EXISTS`, a mirrored comparison, or one unused left join less. Control: it has the same clauses.
"""

from derived_update_support import SITE_SQL
from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, open_bundled_device, update_application

QUERY = "-- keys: all\nSELECT j.id, j.title FROM jobs j {} AND j.owner_id = :auth_owner_id ORDER BY j.id"
JOIN = "JOIN sites s ON s.id = site_id"
REGION_JOIN = f"LEFT {JOIN} LEFT JOIN sites r ON r.id = s.region_id WHERE r.name IS DISTINCT FROM 'closed'"
# The earlier query's clauses, and the parent's.
CASES = {
    "joined": ("WHERE EXISTS (SELECT FROM sites s WHERE s.id = site_id AND s.name = 'depot')", f"{JOIN} WHERE s.name = 'depot'"),
    "mirrored": (f"{JOIN} WHERE j.priority < s.priority", f"{JOIN} WHERE s.priority > j.priority"),
    "shortened": (f"LEFT JOIN sites b ON b.id = j.billing_site_id {REGION_JOIN}", REGION_JOIN),
}


def check(cluster, has_trigger):
    schema = f"{SCHEMA}{SITE_SQL}; ALTER TABLE sites ADD priority int DEFAULT 9, ADD region_id int DEFAULT 1; ALTER TABLE jobs ADD billing_site_id int"
    cluster.start(schema, {name: QUERY.format(sql) for name, (sql, _) in CASES.items()}, MUTATIONS)
    device = open_bundled_device(cluster, *CASES)
    device.run_mutation("rename_job", id=1, title="edited")
    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id <= 2")
    wait_until(lambda: all(device.get_ids(name) == [1, 3, 4, 5] for name in CASES), "only the job without a write has left")
    parents = {f"{name}_parent": QUERY.format(clauses[has_trigger]) for name, clauses in CASES.items()}
    update_application(cluster, device, parents | {name: f"SELECT id, title FROM {name}_parent ORDER BY id" for name in CASES})
    device.set_online(True)
    for name in CASES:
        device.wait_for_status(name, "current")
    assert device.get_status()["pending_write_count"] == 1
    names = [name for name in CASES if 1 not in device.get_ids(name)]
    require_promise(not names, f"the edited job has left before its verdict: {names}")


run_reproducer(check)
