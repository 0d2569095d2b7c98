"""After a partition moves to another table, its changes are rows of that table only.

One transaction detaches a partition from `jobs` and attaches it to `archived_jobs`, and the next statement updates its rows.

Control: 3 s pass between the move and the first update.
"""


from database_support import require_no_wrong_current_result
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id bigint, year int, owner_id int NOT NULL, title text NOT NULL, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
CREATE INDEX ON jobs (owner_id);
CREATE TABLE archived_jobs (LIKE jobs INCLUDING ALL) PARTITION BY LIST (year);
CREATE TABLE jobs_2024 PARTITION OF archived_jobs FOR VALUES IN (2024);
CREATE TABLE jobs_2025 PARTITION OF jobs FOR VALUES IN (2025);
CREATE TABLE jobs_2026 PARTITION OF jobs FOR VALUES IN (2026);
INSERT INTO archived_jobs VALUES (1, 2024, 1, 'job');
INSERT INTO jobs VALUES (2, 2025, 1, 'job'), (3, 2025, 1, 'job'), (4, 2026, 1, 'job');
"""
QUERIES = {table: f"SELECT id, year, title FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id, year"
           for table in ("jobs", "archived_jobs")}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND year = :year AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    cluster.run_sql(f"""
        BEGIN;
        ALTER TABLE jobs DETACH PARTITION jobs_2025;
        ALTER TABLE archived_jobs ATTACH PARTITION jobs_2025 FOR VALUES IN (2025);
        COMMIT;
        {"" if has_trigger else "SELECT pg_sleep(3);"}
        UPDATE archived_jobs SET title = 'archived' WHERE year = 2025;""")
    device.wait_for_commits()
    start_index = len(device.events)
    cluster.run_sql("""UPDATE archived_jobs SET title = 'edited in the archive' WHERE id = 2;
                       UPDATE archived_jobs SET owner_id = 2 WHERE id = 3""")
    device.wait_for_commits()
    for result in device.list_results("jobs", start_index):
        shown_ids = [row["id"] for row in result["rows"]]
        require_promise(result["status"] != "current" or shown_ids == [4],
                        f"jobs is current with ids {shown_ids}; expected [4]. Also: {device.find_difference('archived_jobs')}")
    require_no_wrong_current_result(device)


run_reproducer(check)
