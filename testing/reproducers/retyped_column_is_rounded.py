"""P4, QU1, TY1: after a column changes from `integer` to `numeric`, a re-executed sum is exact or an error.

Control: the column is `numeric` before the deployment.
"""

from decimal import Decimal

from harness import run_reproducer
from results_finds_support import OWN, require_rows_or_error

SCHEMA = """
CREATE TABLE time_entries (id int PRIMARY KEY, owner_id int NOT NULL, hours int NOT NULL);
INSERT INTO time_entries VALUES (1, 1, 1), (2, 1, 1);
"""
MIGRATION = "ALTER TABLE time_entries ALTER hours TYPE numeric(6, 1);"
QUERIES = {"total_hours": f"SELECT sum(hours) AS hours FROM time_entries WHERE {OWN}"}


def check_retyped_column(cluster, has_trigger):
    cluster.start(SCHEMA + ("" if has_trigger else MIGRATION), QUERIES, {})
    device = cluster.open_device()
    device.subscribe("total_hours")
    device.wait_for_commits()
    if has_trigger:
        cluster.run_sql(MIGRATION)
        cluster.wait_for_nodes()
    cluster.run_sql("UPDATE time_entries SET hours = hours + 0.9")
    require_rows_or_error(device, "total_hours", lambda rows: Decimal(rows[0]["hours"]) == Decimal("3.8"), "3.8, as in PostgreSQL")


run_reproducer(check_retyped_column)
