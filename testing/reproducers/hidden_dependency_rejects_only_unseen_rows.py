"""After a rejection, a write whose guard or version a function or trigger hides is rejected only if it meets an unseen row.

Each case has rows and a device of its own. A step is a mutation with the outcome that it must have, or SQL of the office.
Control: the office edits nothing, and every write is applied.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, body text CHECK (body <> ''));
CREATE TABLE memos (LIKE notes INCLUDING ALL);
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL DEFAULT 'open', priority int CHECK (priority > 0), updated_at timestamptz);
CREATE TABLE closures (job_id int);
CREATE TABLE locks (id int PRIMARY KEY, owner_id int NOT NULL, body text);
INSERT INTO notes SELECT n, n / 10 FROM generate_series(10, 299) AS n;
INSERT INTO memos TABLE notes;
INSERT INTO jobs SELECT id, owner_id FROM notes;
INSERT INTO locks SELECT id, owner_id FROM notes;
CREATE FUNCTION edit_note(note_id int, owner int, seen int, new_body text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND owner_id = owner AND revision = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.revision := OLD.revision + 1; RETURN NEW; END $$;
CREATE TRIGGER raise_revision BEFORE UPDATE ON memos FOR EACH ROW EXECUTE FUNCTION raise_revision();
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE FUNCTION record_closure() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO closures VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER record_closure AFTER UPDATE OF status ON jobs FOR EACH ROW EXECUTE FUNCTION record_closure();
"""
QUERIES = {table: f"SELECT id, {columns} FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id"
           for table, columns in (("notes", "revision, body"), ("memos", "revision, body"), ("jobs", "status, priority"))}
DECLARATION = "-- no version: set_updated_at, record_closure\n"
MUTATIONS = {
    "call": "SELECT edit_note(:id, :auth_owner_id, :value, 'device')",
    "edit_memo": f"UPDATE memos SET body = 'device' {OWN_ROW} AND revision = :value",
    "edit_note": f"UPDATE notes SET body = 'device', revision = revision + 1 {OWN_ROW} AND revision = :value",
    "create_note": "INSERT INTO notes (id, owner_id, revision) VALUES (:id::int + 1000, :auth_owner_id, :value)",
    "edit_new_note": "UPDATE notes SET revision = revision + 1 WHERE id = :id::int + 1000 AND owner_id = :auth_owner_id AND revision = :value",
    "close_job": f"{DECLARATION}UPDATE jobs SET status = :value {OWN_ROW} AND status = 'open'",
    "set_priority": f"{DECLARATION}UPDATE jobs SET priority = :value {OWN_ROW}",
    "edit_locked_row": f"UPDATE locks SET body = :value {OWN_ROW}",
}
EDIT_NOTE, EDIT_MEMO = "UPDATE notes SET revision = 2 WHERE id = {1}", "UPDATE memos SET body = 'office' WHERE id = {1}"
CANCEL_JOB = "UPDATE jobs SET status = 'cancelled' WHERE id = {1}"
APPLIED, DEPENDENT = "applied", "dependency_rejected"
CONFLICTING_CALLS = [EDIT_NOTE, ("call", 1, 1, "P0001"), ("call", 1, 2, DEPENDENT)]
REJECTED_CLOSURE = [CANCEL_JOB, ("close_job", 1, "closed", "no_row")]
CASES = {
    "calls on another row": [*CONFLICTING_CALLS, ("call", 2, 1, APPLIED), ("call", 2, 2, APPLIED), ("call", 2, 3, APPLIED)],
    "a statement before a call": [*CONFLICTING_CALLS, ("edit_note", 2, 1, APPLIED), ("call", 2, 2, APPLIED)],
    "a call before a statement": [EDIT_NOTE, ("call", 1, 1, "P0001"), ("edit_note", 1, 2, DEPENDENT), ("edit_note", 2, 1, APPLIED)],
    "a trigger's version in another row": [
        ("edit_memo", 2, 1, APPLIED), EDIT_MEMO, ("edit_memo", 1, 1, "no_row"), ("edit_memo", 2, 2, APPLIED), ("edit_memo", 1, 2, DEPENDENT)],
    "a shown version after a rejected trigger": [
        ("create_note", 1, 1, APPLIED), ("edit_new_note", 1, 1, APPLIED), *REJECTED_CLOSURE, ("edit_new_note", 1, 2, APPLIED)],
    "a trigger that compares nothing": [
        ("set_priority", 2, 3, APPLIED), *REJECTED_CLOSURE, "UPDATE jobs SET priority = 9 WHERE id = {3}",
        ("set_priority", 2, 4, APPLIED), ("set_priority", 3, 1, APPLIED), ("close_job", 3, "closed", APPLIED)],
    "a restart between the calls": [EDIT_NOTE, ("call", 1, 1, "P0001"), "restart", ("call", 1, 2, DEPENDENT), ("call", 2, 1, APPLIED)],
    "a known rejection": [EDIT_NOTE, ("call", 1, 1, "P0001"), "synchronize", ("call", 2, 1, APPLIED), ("call", 1, 2, APPLIED)],
    "a list that is older than the others": ["close notes", EDIT_NOTE, "synchronize", "open notes", *CONFLICTING_CALLS[1:]],
    "a sign-out after the first verdict": [
        EDIT_NOTE, ("call", 1, 1, "P0001"), ("edit_locked_row", 1, "device", APPLIED), ("call", 1, 2, DEPENDENT), "push until locked"],
}


def run_action(cluster, device, action):
    if action == "restart":
        device.restart("--offline")
    elif action == "close notes":
        device.unsubscribe("notes")
    elif action == "open notes":
        device.subscribe("notes")
    elif action == "synchronize":
        device.set_online(True)
        wait_for_verdicts(device)
        # The position of the other lists must pass a clock mark that follows the office's edit.
        start_time = cluster.run_sql("SELECT now()")
        wait_until(lambda: cluster.run_sql(f"SELECT max(marked_at) > '{start_time}' FROM muster.clock_marks") == "t", "a clock mark")
        cluster.run_sql(f"UPDATE jobs SET priority = coalesce(priority, 0) + 1 WHERE id = {device.owner_id}9")
        device.wait_until_settled()
        device.set_online(False)
    else:
        session = cluster.database.open_session()
        session.run_sql("BEGIN; SELECT FROM locks FOR UPDATE")
        device.set_online(True)
        wait_until(lambda: device.get_status()["blocked_write"] and device.get_status()["pending_write_count"] == 2, "the first verdict")
        device.send_request("sign_out")
        device.restart("--offline")
        session.run_sql("COMMIT")


def run_case(cluster, owner_id, steps):
    """Returns the expected and the actual outcomes."""
    device = cluster.open_device(*QUERIES, owner_id=owner_id)
    device.set_online(False)
    expected = {}
    for step in steps:
        if isinstance(step, tuple):
            name, row, value, outcome = step
            reply = device.send_request("mutate", mutation=name, args={"id": owner_id * 10 + row, "value": value})
            expected[reply["mutation_id"]] = outcome
        elif step.startswith("UPDATE"):
            cluster.run_sql(step.format(*range(owner_id * 10, owner_id * 10 + 10)))
        else:
            run_action(cluster, device, step)
    device.set_online(True)
    wait_for_verdicts(device)
    codes = {own["mutation_id"]: own["code"] for own in [*device.events, *device.get_rejections()] if "code" in own and "mutation" in own}
    return list(expected.values()), [codes.get(own, APPLIED) for own in expected]


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    problems = []
    for owner_id, (name, steps) in enumerate(CASES.items(), 1):
        if not has_trigger:
            steps = [(*own[:3], APPLIED) for own in steps if isinstance(own, tuple)]
        expected, actual = run_case(cluster, owner_id, steps)
        if actual != expected:
            problems.append(f"{name}: the outcomes are {actual}; expected {expected}")
    require_promise(not problems, "\n".join(problems))


run_reproducer(check)
