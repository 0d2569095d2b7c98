"""`muster deploy --retire-old=NAME` retires the old version.

The new version only removes the assignment of a constant.
Control: the new version also has another condition.
"""

import subprocess

from database_support import require_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE expenses (id int PRIMARY KEY, owner_id int NOT NULL, amount int, is_approved boolean NOT NULL DEFAULT false);
INSERT INTO expenses VALUES (1, 1);
"""
QUERIES = {"my_expenses": "SELECT id, amount FROM expenses WHERE owner_id = :auth_owner_id ORDER BY id"}
OLD_SQL = f"UPDATE expenses SET amount = :amount, is_approved = true {OWN_ROW}"
NEW_SQL = f"UPDATE expenses SET amount = :amount {OWN_ROW}"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"submit_expense": OLD_SQL})
    device = cluster.open_device("my_expenses", options=["--catalog", cluster.export_catalog()])
    application = cluster.write_application(QUERIES, {"submit_expense": NEW_SQL + ("" if has_trigger else " AND NOT is_approved")})
    result = subprocess.run(["muster", "deploy", application, "--database-url", cluster.database.url, "--retire-old=submit_expense"],
                            capture_output=True, text=True, check=False)
    if result.returncode == 1 and "submit_expense" in result.stderr.rpartition("error:")[2]:
        return f"(refused: {result.stderr[-300:]})"
    assert result.returncode == 0, result.stderr
    cluster.wait_for_nodes()
    device.run_mutation("submit_expense", id=1, amount=9000)
    require_verdicts(device)
    row = cluster.run_sql("SELECT amount, is_approved FROM expenses")
    require_promise(row == "|f", f"the version that --retire-old named has written {row}")


run_reproducer(check)
