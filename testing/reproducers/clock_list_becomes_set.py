"""A list that reads the time keeps its rows while it outgrows `view_size_mb` and becomes a large set.

A query that computes from such rows fails instead of reading a part of them.

Control: the rows stay within the limit.
"""

from database_support import require_settled
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, closed_at timestamptz NOT NULL, report text COLLATE "en-x-icu" NOT NULL);"""
INSERT_SQL = """
INSERT INTO visits SELECT n, 1, date_trunc('day', now()) - n % 3 * interval '60 days', chr(65 + n % 58) || repeat(md5(n::text), 30)
FROM generate_series({}, {}) n"""
RECENT = "FROM visits WHERE owner_id = :auth_owner_id AND closed_at > now() - interval '90 days'"
LISTS = {
    "by_time": f"SELECT id, closed_at, report {RECENT} ORDER BY closed_at DESC, id",
    "by_report": f"SELECT report {RECENT} AND closed_at::date < current_date + 5 ORDER BY report DESC",
}
QUERIES = LISTS | {"last_report": f"-- inputs: visits\nSELECT max(report) AS report {RECENT}"}
MUTATIONS = {"close_visit": "UPDATE visits SET closed_at = :closed_at WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + INSERT_SQL.format(1, 30))
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.start_node(view_size_mb=1 if has_trigger else 64, audit_interval_ms=0)
    device = cluster.open_device(*QUERIES)
    start_index = len(device.events)
    cluster.run_sql(INSERT_SQL.format(31, 3000))
    if has_trigger:
        device.wait_for_status("last_report", "error")
        device.unsubscribe("last_report")
    require_settled(device, timeout_s=120)
    device.run_mutation("close_visit", id=3, closed_at="2001-01-01T00:00:00Z")
    device.run_mutation("close_visit", id=2, closed_at="2200-01-01T00:00:00Z")
    device.wait_until_settled()
    for name in LISTS:
        results = device.list_results(name, start_index)
        require_promise(all(own["rows"] and own["status"] != "error" for own in results), f"{name} has lost its rows or failed")
    run_command("muster", "verify", "--database-url", cluster.database.url)


run_reproducer(check)
