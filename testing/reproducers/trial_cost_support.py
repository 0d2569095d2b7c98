"""A backlog of edits with a trigger, whose first write can be rejected. Sequences count the trigger's calls.

The count is per transaction, which has one write, because a node repeats a write that has taken longer than its lock timeout.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise

WRITE_COUNT = 10
SCHEMA = f"""
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text CHECK (title <> ''), note text, code text, priority int, minutes int,
    updated_at timestamptz);
INSERT INTO jobs SELECT n, 1 FROM generate_series(1, {WRITE_COUNT}) AS n;
CREATE SEQUENCE calls;
CREATE SEQUENCE most_calls;
CREATE SEQUENCE dynamic_calls;
CREATE SEQUENCE last_xid;
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE call_stack text; BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    PERFORM setval('last_xid', txid_current()), setval('calls', 1, false) FROM last_xid WHERE last_value <> txid_current();
    PERFORM setval('most_calls', greatest(last_value, nextval('calls'))) FROM most_calls;
    PERFORM CASE WHEN strpos(call_stack, 'muster.mutation_') = 0 THEN nextval('dynamic_calls') END;
    NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION set_updated_at();
"""
VALUES = {"title": "Pump 7 leaks", "note": "Seal 2 replaced", "code": "R12", "priority": 7, "minutes": 45}
QUERIES = {"jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_job": f"UPDATE jobs SET {', '.join(f'{name} = :{name}' for name in VALUES)} {OWN_ROW}"}


def check_call_count(cluster, has_trigger, office_sql, declaration=""):
    cluster.start(SCHEMA, QUERIES, {name: declaration + sql for name, sql in MUTATIONS.items()})
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    cluster.run_sql(f"{office_sql}; ALTER SEQUENCE most_calls RESTART; ALTER SEQUENCE dynamic_calls RESTART")
    for job_id in range(1, WRITE_COUNT + 1):
        device.run_mutation("edit_job", id=job_id, **VALUES | ({"title": ""} if has_trigger and job_id == 1 else {}))
    device.set_online(True)
    assert len(wait_for_verdicts(device)) == has_trigger, device.get_rejections()
    call_count = int(cluster.run_sql("SELECT last_value FROM most_calls"))
    require_promise(call_count == 1, f"the trigger has run {call_count} times for one write")
    require_promise(cluster.run_sql("SELECT is_called FROM dynamic_calls") == "f", "a statement was planned anew, outside the mutation's function")
