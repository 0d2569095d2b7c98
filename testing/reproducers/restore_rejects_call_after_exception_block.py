"""After a restore, a pending call with a version guard is applied if nobody else has written its row.

Trigger: the device's earlier pending call updates that row in a block with EXCEPTION, and the table exceeds 8 MB.
Control: there is no restore.
"""

from harness import run_reproducer
from order_version_support import CALL_SQL, require_applied_writes

SCHEMA = """ALTER FUNCTION edit_order SECURITY DEFINER;
INSERT INTO orders SELECT n, 2 FROM generate_series(1000, 250000) AS n;
CREATE FUNCTION add_total(order_id int, owner int) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
    UPDATE orders SET total = total + 1 WHERE id = order_id AND owner_id = owner;
    EXCEPTION WHEN numeric_value_out_of_range THEN RAISE 'total is too large'; END $$"""
MUTATIONS = {"add_total": "SELECT add_total(:id, :auth_owner_id)", "edit_order": CALL_SQL}
WRITES = [("add_total", {"id": 101}), ("edit_order", {"id": 101, "seen": 1})]

run_reproducer(lambda cluster, has_trigger: require_applied_writes(cluster, has_trigger, SCHEMA, MUTATIONS, WRITES), known_failure="valid writes are rejected")
