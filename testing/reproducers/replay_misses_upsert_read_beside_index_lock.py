"""A write from a lost history is superseded if ON CONFLICT reads a newer row, also beside a lookup through the same index.

Control: the function lacks the lookup of the other row.
"""

from harness import run_reproducer
from restore_rule_support import Case, check_cases, queue

SCHEMA = """
CREATE TABLE @notes (id int PRIMARY KEY, n int NOT NULL DEFAULT 1, body text NOT NULL DEFAULT 'backup');
INSERT INTO @notes (id) VALUES (1), (2);
CREATE TABLE @approvals (id int);
CREATE FUNCTION @approve(key int, seen int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    {lookup}
    INSERT INTO @notes AS note (id) VALUES (key) ON CONFLICT (id) DO UPDATE SET n = 0 WHERE note.n <> seen;
    IF NOT FOUND THEN INSERT INTO @approvals VALUES (key); END IF;
END $$"""


def check(cluster, has_trigger):
    case = Case(SCHEMA.format(lookup="PERFORM body FROM @notes WHERE id = 2;" if has_trigger else ""),
                {"approve": "SELECT @approve(:id::int, :seen::int)"}, [queue("approve", id=1, seen=1)], "SELECT count(*) FROM @approvals",
                uncontested=["1"], after_restore=["UPDATE @notes SET body = 'office', n = 1 WHERE id = 1"], contested=["0", "approve"])
    return check_cases(cluster, {"upsert that only reads, beside a lookup": case}, True)


run_reproducer(check)
