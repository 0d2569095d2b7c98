"""P1: a function call under `policies of:` is applied, although its role owns an unrelated table with row-level security.

Control: another role owns the unrelated table.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE ROLE member;
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL);
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON notes USING (owner_id = (current_setting('request.jwt.claims', true)::jsonb ->> 'owner_id')::int);
GRANT ALL ON notes TO member;
CREATE FUNCTION add_note(int, int) RETURNS void LANGUAGE sql AS 'INSERT INTO notes VALUES ($1, $2)';
CREATE TABLE imports (id int);
ALTER TABLE imports ENABLE ROW LEVEL SECURITY;
"""


def check(cluster, has_trigger):
    cluster.access = "policies of: member"
    cluster.start(SCHEMA + ("ALTER TABLE imports OWNER TO member" if has_trigger else ""),
                  {"notes": "SELECT id FROM notes WHERE owner_id = :auth_owner_id"}, {"add_note": "SELECT add_note(:id, :auth_owner_id)"})
    device = cluster.open_device("notes")
    device.run_mutation("add_note", id=1)
    wait_until(lambda: device.get_status()["blocked_write"] or not device.get_status()["pending_write_count"], "the write has an outcome")
    blocked_write = device.get_status()["blocked_write"]
    require_promise(not blocked_write, f"the write of a fresh deployment waits: {blocked_write}")
    device.assert_no_rejection()


run_reproducer(check)
