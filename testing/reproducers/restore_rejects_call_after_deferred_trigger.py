"""After a restore, a pending call with a version guard is applied if nobody else has written its row.

Trigger: a deferred trigger of the device's earlier pending write updates another column of that row.
Control: there is no restore.
"""

from harness import run_reproducer
from order_version_support import CALL_SQL, require_applied_writes

SCHEMA = """ALTER FUNCTION edit_order SECURITY DEFINER;
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
    UPDATE orders SET total = total + 1 WHERE id = 101; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER add_total AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_total()"""
MUTATIONS = {"add_line": "INSERT INTO lines (id, owner_id) VALUES (:id, :auth_owner_id)", "edit_order": CALL_SQL}
WRITES = [("add_line", {"id": 1}), ("edit_order", {"id": 101, "seen": 1})]

run_reproducer(lambda cluster, has_trigger: require_applied_writes(cluster, has_trigger, SCHEMA, MUTATIONS, WRITES), known_failure="valid writes are rejected")
