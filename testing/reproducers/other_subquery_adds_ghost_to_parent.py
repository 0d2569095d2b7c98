"""Regression test: when an update derives a query from an unchanged list, that list gets no row that fails its subquery or join.

The edit of job 1 waits for a lock. That job matches each earlier query, and no parent. Control: there is no update.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, open_bundled_device, update_application, wait_until_current

SITE_SQL = """
CREATE TABLE sites (id int PRIMARY KEY, is_open boolean NOT NULL, priority int NOT NULL DEFAULT 2);
INSERT INTO sites VALUES (1, true), (2, false);
ALTER TABLE jobs ADD site_id int DEFAULT 1 REFERENCES sites, ADD billing_site_id int DEFAULT 1 REFERENCES sites;
UPDATE jobs SET billing_site_id = 2 WHERE id = 1"""
QUERY = "-- keys: all\nSELECT j.id, j.title FROM jobs j {} AND j.owner_id = :auth_owner_id ORDER BY j.id"
HAS_PARTS = "EXISTS (SELECT FROM part_usage WHERE job_id = j.id{})"
# The earlier query's clauses, and the parent's.
CASES = {
    "negated": (f"WHERE {HAS_PARTS.format('')}", f"WHERE NOT {HAS_PARTS.format('')}"),
    "widened": (f"WHERE NOT {HAS_PARTS.format(' AND quantity = 9')}", f"WHERE NOT {HAS_PARTS.format('')}"),
    "linked": ("JOIN sites s ON s.id = site_id WHERE s.is_open", "JOIN sites s ON s.id = billing_site_id WHERE s.is_open"),
    "optional": ("LEFT JOIN sites s ON s.id = billing_site_id AND s.is_open WHERE j.id > 0", "JOIN sites s ON s.id = billing_site_id WHERE s.is_open"),
    "compared": ("JOIN sites s ON s.id = site_id WHERE j.priority < s.priority", "JOIN sites s ON s.id = site_id WHERE j.priority > s.priority"),
}


def check(cluster, has_trigger):
    parents = {f"{name}_parent": QUERY.format(sql) for name, (_, sql) in CASES.items()}
    queries = parents | {name: QUERY.format(sql) for name, (sql, _) in CASES.items()}
    cluster.start(SCHEMA + SITE_SQL, queries, MUTATIONS)
    device = open_bundled_device(cluster, *queries)
    assert [name for name in queries if 1 in device.get_ids(name)] == list(CASES)
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE")
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="edited")
    if has_trigger:
        update_application(cluster, device, parents | {name: f"SELECT id, title FROM {name}_parent ORDER BY id" for name in CASES})
    device.set_online(True)
    wait_until(lambda: device.get_status()["blocked_write"], "the edit waits")
    for name in parents:
        device.wait_for_status(name, "current")
    session.run_sql("COMMIT")
    wait_until_current(device)
    names = [name for name in parents if any(1 in ids for ids in device.list_shown_ids(name))]
    require_promise(not names, f"job 1 has never matched {names}")


run_reproducer(check)
