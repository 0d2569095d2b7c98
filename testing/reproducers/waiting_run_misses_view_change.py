"""QU12 and DDL-1: a migration replaces a view without `security_invoker` while runs wait for its lock. No device gets the rows of the
unchecked view.

Control: no run is in progress during the migration.
"""

import time

from access_finds_support import AUTH_SCHEMA
from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer

VIEW_SQL = "CREATE OR REPLACE VIEW document_list {options} AS SELECT id, title, rank FROM documents;"
CHECKED_VIEW_SQL = VIEW_SQL.format(options="WITH (security_invoker = true)")
SCHEMA = f"""
CREATE TABLE documents (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, rank int NOT NULL);
INSERT INTO documents SELECT n, n, 'own', n FROM generate_series(1, 4) n;
INSERT INTO documents VALUES (99, 99, 'secret', 0);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON documents USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
{CHECKED_VIEW_SQL}
GRANT SELECT ON documents, document_list TO authenticated;
"""
QUERIES = {"documents": "SELECT id, title FROM document_list ORDER BY rank"}
WRITE_SQL = "UPDATE documents SET rank = rank + 1;"
ATTEMPT_COUNT = 20


def check(cluster, has_trigger):
    cluster.access = "policies of: authenticated"
    cluster.start(AUTH_SCHEMA + SCHEMA, QUERIES, {})
    devices = [start_device(cluster, f"user{owner_id}", owner_id=owner_id) for owner_id in range(1, 5)]
    for device in devices:
        fetch_result(device, "documents")
    session = cluster.database.open_session()
    for attempt in range(ATTEMPT_COUNT):
        for device in devices:
            device.wait_for_status("documents", "current")
        time.sleep(0.2)
        duration_s = 0.002 * (1 + attempt % 10)
        session.run_sql(f"{WRITE_SQL * has_trigger} BEGIN; {VIEW_SQL.format(options='')} SELECT pg_sleep({duration_s}); COMMIT")
        for device in devices:
            device.wait_for_status("documents", "error")
        leaked_results = [result for device in devices for result in device.list_results("documents") if "secret" in str(result["rows"])]
        require_promise(not leaked_results, leaked_results and f"at migration {attempt + 1}, a device showed {leaked_results[0]['rows']} as "
                        f"{leaked_results[0]['status']}, and last as {leaked_results[-1]['status']}")
        session.run_sql(CHECKED_VIEW_SQL)


run_reproducer(check)
