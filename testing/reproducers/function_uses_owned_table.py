"""A function call under `policies of:` waits if it uses a table that its role owns, however it ends, and other calls do not.

Control: the table's policies are forced, so they hide the other owner's row.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE ROLE member;
CREATE TABLE notes (id serial PRIMARY KEY, owner_id int NOT NULL, body text);
CREATE TABLE secrets (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
CREATE TABLE first_secrets PARTITION OF secrets DEFAULT;
INSERT INTO secrets VALUES (1, 'hidden text');
ALTER TABLE secrets ENABLE ROW LEVEL SECURITY, OWNER TO member;
GRANT ALL ON notes, notes_id_seq TO member;
CREATE FUNCTION add_note(own_id int, action text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE note text;
BEGIN
    IF action = 'read' THEN note := (SELECT body FROM secrets WHERE id = 1);
    ELSIF action = 'raise' THEN RAISE 'failed with %', (SELECT body FROM secrets);
    ELSIF action = 'catch' THEN
        BEGIN RAISE '%', (SELECT body FROM secrets); EXCEPTION WHEN raise_exception THEN note := SQLERRM; END;
    ELSIF action = 'delete' THEN DELETE FROM secrets;
    ELSIF action = 'refuse' THEN RAISE 'refused';
    END IF;
    INSERT INTO notes (owner_id, body) VALUES (own_id, note);
END $$;
"""


def run_action(device, action, is_transaction):
    """Returns the write that waits, if any. The server runs a transaction without its mutations' compiled functions."""
    calls = [{"mutation": "add_note", "args": {"action": own}} for own in ("nothing", action)]
    if is_transaction:
        device.send_request("run_transaction", calls=calls)
    else:
        for call in calls:
            device.send_request("mutate", **call)
    wait_until(lambda: device.get_status()["blocked_write"] or not device.get_status()["pending_write_count"], "the write has an outcome")
    return device.get_status()["blocked_write"]


def check(cluster, has_trigger):
    cluster.access = "policies of: member"
    cluster.start(SCHEMA + ("" if has_trigger else "ALTER TABLE secrets FORCE ROW LEVEL SECURITY"), {},
                  {"add_note": "SELECT add_note(:auth_owner_id, :action)"})
    for is_transaction in (False, True):
        device = cluster.open_device()
        require_promise(not run_action(device, "nothing", is_transaction), "a call that uses no such table waits")
        require_promise(not run_action(device, "refuse", is_transaction), "a call that fails without such a table waits")
        require_promise(["refused" in own["reason"] for own in device.get_rejections()] == [True], f"the rejections are {device.get_rejections()}")
        for action in ("read", "raise", "catch", "delete"):
            device = cluster.open_device()
            blocked_write = run_action(device, action, is_transaction)
            require_promise(("secrets" in str(blocked_write)) == has_trigger, f"{action} gives {blocked_write} and {device.get_rejections()}")
            require_promise("hidden text" not in str([device.get_status(), device.get_rejections()]), f"{action} reveals the row")
            device.stop()
    counts = cluster.run_sql("SELECT count(*), (SELECT count(*) FROM notes WHERE body = 'hidden text') FROM secrets")
    require_promise(counts == "1|0", f"the secrets and their copies number {counts}")


run_reproducer(check)
