"""A generated column of type timestamp(0), interval(0) or char(n) is shown with its rounding or padding.

Control: ordinary columns with the same types and values.
"""

from harness import run_reproducer
from sql_support import check_queries

COLUMNS = {"duration": ("interval(0)", "ended_at - started_at"), "last_at": ("timestamptz(0)", "coalesce(ended_at, started_at)"),
           "padded_code": ("char(4)", "upper(code)")}


def check(cluster, has_trigger):
    schema = """
        CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, code text, started_at timestamptz, ended_at timestamptz);
        CREATE INDEX ON visits (owner_id);
        INSERT INTO visits VALUES (1, 1, 'ab', '2030-01-01 10:00:00Z', '2030-01-01 10:59:59.7Z');"""
    for name, (type_name, expression) in COLUMNS.items():
        schema += f"ALTER TABLE visits ADD {name} {type_name}"
        schema += f" GENERATED ALWAYS AS ({expression}) STORED;" if has_trigger else f"; UPDATE visits SET {name} = {expression};"
    queries = {name: f"SELECT id, {name} FROM visits WHERE owner_id = :auth_owner_id" for name in COLUMNS}
    queries["long_visits"] = "SELECT id FROM visits WHERE owner_id = :auth_owner_id AND duration >= interval '1 hour'"
    return check_queries(cluster, schema, queries, has_trigger)


run_reproducer(check)
