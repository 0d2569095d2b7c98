"""P2, QU9 and LIM-7: a policy's function ends with `EXCEPTION WHEN OTHERS THEN RETURN false`, and its table is locked for a second. The list
keeps its rows.

Control: the function has no handler.
"""

import time

from access_finds_support import AUTH_SCHEMA
from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE members (team_id int, owner_id int, PRIMARY KEY (team_id, owner_id));
CREATE TABLE documents (id int PRIMARY KEY, team_id int NOT NULL, title text NOT NULL);
INSERT INTO members VALUES (7, 1);
INSERT INTO documents VALUES (1, 7, 'first'), (2, 7, 'second'), (3, 8, 'other team');
CREATE FUNCTION is_member(team int, owner text) RETURNS boolean STABLE LANGUAGE plpgsql AS $$ BEGIN
    RETURN EXISTS (SELECT FROM members WHERE team_id = team AND owner_id = owner::int);
    {handler}
END $$;
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY team ON documents USING (is_member(team_id, auth.jwt() ->> 'owner_id'));
GRANT SELECT ON documents, members TO authenticated;
"""
QUERIES = {"documents": "SELECT id, title FROM documents ORDER BY id"}


def check(cluster, has_trigger):
    cluster.access = "policies of: authenticated\nfunction: is_member reads members"
    cluster.start(AUTH_SCHEMA + SCHEMA.format(handler="EXCEPTION WHEN OTHERS THEN RETURN false;" * has_trigger), QUERIES, {})
    device = start_device(cluster, "user1", owner_id=1)
    fetch_result(device, "documents")
    assert device.get_ids("documents") == [1, 2], device.last_results
    start_index, session = len(device.events), cluster.database.open_session()
    session.run_sql("BEGIN; ALTER TABLE members ADD COLUMN note text")
    cluster.run_sql("UPDATE documents SET title = 'edited' WHERE id = 1")
    time.sleep(1)
    session.run_sql("ROLLBACK")
    time.sleep(8)
    wrong_results = [result for result in device.list_results("documents", start_index) if [row["id"] for row in result["rows"]] != [1, 2]]
    last_result = device.last_results["documents"]
    require_promise(not wrong_results, wrong_results and f"the device showed {wrong_results[0]['rows']} as {wrong_results[0]['status']} with is_complete "
                    f"{wrong_results[0]['is_complete']}; 8 s after the lock it shows {last_result['rows']} as {last_result['status']}; expected rows 1 and 2")
    assert last_result["rows"][0]["title"] == "edited", last_result


run_reproducer(check)
