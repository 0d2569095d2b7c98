"""P1, P4: the check of a write that follows a rejection ends within the write's 10 s, also if its function copies 5,000 rows.

Control: the first write is valid.
"""

from database_support import list_rejection_codes, push_backlog, require_verdicts
from harness import require_promise, run_reproducer
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA

# The sleep lets a clock mark commit during the check, which otherwise looks for no phantom.
SCHEMA = """
CREATE TABLE lines (list_id int, position int, owner_id int NOT NULL, PRIMARY KEY (list_id, position));
INSERT INTO lines SELECT 1, n, 2 FROM generate_series(1, 100000) n;
INSERT INTO lines SELECT 2, n, 1 FROM generate_series(1, 5000) n;
CREATE FUNCTION copy_list(owner int, old_id int, new_id int) RETURNS void LANGUAGE sql AS $$
    SELECT pg_sleep(0.6) WHERE current_setting('transaction_isolation') = 'serializable';
    INSERT INTO lines SELECT new_id, position, owner_id FROM lines WHERE list_id = old_id AND owner_id = owner $$;
ANALYZE;
"""
MUTATIONS = {"set_body": "UPDATE notes SET body = :body WHERE id = 1 AND owner_id = :auth_owner_id", "copy_list": "SELECT copy_list(:auth_owner_id, :old_id, :new_id)"}
TRIGGER_SQL = """CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER keep_row BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION keep_row();"""


def check(cluster, has_trigger):
    cluster.start(NOTE_SCHEMA + SCHEMA + TRIGGER_SQL, NOTE_QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("notes")
    push_backlog(device, ("set_body", {"body": "" if has_trigger else "valid"}), ("copy_list", {"old_id": 2, "new_id": 3}))
    require_verdicts(device)
    codes = list_rejection_codes(device)
    require_promise(codes == ["23514"] * has_trigger, f"the rejections are {codes}")


run_reproducer(check)
