"""Regression test: after a restore, the second of two pending calls with a version guard is `superseded` under a policy role. There is no other writer.

Control: there is no restore.
"""

from harness import run_reproducer
from order_version_support import CALL_SQL, require_applied_writes

SCHEMA = """CREATE ROLE member; ALTER TABLE orders ENABLE ROW LEVEL SECURITY; GRANT ALL ON orders TO member;
CREATE POLICY own ON orders TO member USING (owner_id = (current_setting('request.jwt.claims', true)::jsonb ->> 'owner_id')::int)"""
MUTATIONS = {"edit_order": CALL_SQL}
WRITES = [("edit_order", {"id": 101, "seen": version}) for version in (1, 2)]


def check(cluster, has_trigger):
    require_applied_writes(cluster, has_trigger, SCHEMA, MUTATIONS, WRITES, annotation="-- policies of: member\n")


run_reproducer(check)
