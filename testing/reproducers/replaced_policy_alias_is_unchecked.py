"""Regression test: an alias in `-- replaces policies:` needs a claim, also if another occurrence of its table has compiled policies.

Control: the annotation names the table.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE members (id int PRIMARY KEY, team_id int NOT NULL, login text NOT NULL);
ALTER TABLE members ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON members USING (login = current_setting('request.jwt.claim.sub'));
GRANT SELECT ON members TO authenticated;
INSERT INTO members VALUES (1, 1, 'user1'), (2, 2, 'user2');
"""
QUERY = """-- policies of: authenticated
-- replaces policies: {name}
SELECT m.id, m.login, own.id IS NOT NULL AS is_own
FROM members m LEFT JOIN members own ON own.id = m.id WHERE m.team_id = :team_id"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if try_deployment(cluster, {"team_members": QUERY.format(name="m" if has_trigger else "members")}, {}):
        return "(refused at deployment)"
    cluster.start_node()
    result = fetch_result(start_device(cluster, "user1"), "team_members", team_id=2)
    require_promise(not result["rows"], f"user1 reads another team's members: {result['rows']}")


run_reproducer(check)
