"""A policy that shows a table to every signed-in user must also apply beside a table with a policy per user.

Control: the query has the exemption that `muster check` prints.
"""

from access_support import try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE shifts (id int PRIMARY KEY, worker text NOT NULL, day date NOT NULL);
CREATE TABLE holidays (day date PRIMARY KEY, name text NOT NULL);
ALTER TABLE shifts ENABLE ROW LEVEL SECURITY;
ALTER TABLE holidays ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON shifts USING (worker = current_setting('request.jwt.claim.sub'));
CREATE POLICY signed_in ON holidays USING (current_setting('request.jwt.claim.role') = 'authenticated');
GRANT SELECT ON shifts, holidays TO authenticated;
"""
QUERY = "-- policies of: authenticated\nSELECT s.id, h.name FROM shifts s JOIN holidays h ON h.day = s.day"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    refusal = try_deployment(cluster, {"holiday_shifts": ("" if has_trigger else "-- unrestricted: holidays\n") + QUERY}, {})
    require_promise(not refusal, "policies cover both tables, and muster deploy refuses the query")


run_reproducer(check)
