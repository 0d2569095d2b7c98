"""Composed queries equal PostgreSQL's results after their columns become wider integers and floats.

Control: the columns are wide before the deployment.
"""

import time

from differential_support import RUN_QUERY_SQL, find_difference
from harness import format_literal, parse_json, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, team int NOT NULL, minutes int, stops smallint, weight real);
INSERT INTO jobs VALUES (1, 1, 1, 1, 0.5), (2, 1, 2, 2, 1.25), (3, 2, 4, NULL, 2.5), (4, 2, 3, 7, NULL), (5, 3, NULL, 1, 0.75);
"""
WIDEN_SQL = "ALTER TABLE jobs ALTER minutes TYPE bigint, ALTER stops TYPE int, ALTER weight TYPE double precision;"
VALUES = ["sum(minutes)", "sum(minutes) / count(*)", "sum(minutes)::bigint / count(*)", "sum(stops) / count(*)", "coalesce(sum(minutes), 0) / 2",
          "sum(minutes) IN (3, 7)", "sum(minutes) / 2 > 3", "CASE WHEN count(*) > 1 THEN sum(minutes) / 2 ELSE 1 END", "max(stops) * max(stops)",
          "max(minutes) + 1", "avg(minutes)", "ARRAY[sum(minutes), 1]", "sum(weight) + 0.125", "max(weight) * min(weight) + 0.125",
          "array_agg(weight ORDER BY weight)", "sum(sum(minutes)) OVER (ORDER BY team) / 4", "lag(sum(minutes), 1, 1) OVER (ORDER BY team) / 2"]
STATEMENTS = [f"SELECT team, {value} AS z FROM jobs GROUP BY team" for value in VALUES] + [
    "!SELECT team FROM jobs GROUP BY team HAVING sum(minutes) / 2 > 3 ORDER BY sum(minutes) / 2 DESC, team",
    "SELECT z / 2 AS z FROM (SELECT sum(minutes) AS z FROM jobs UNION ALL SELECT count(*) FROM jobs) AS totals",
    "SELECT id, (SELECT sum(minutes) FROM jobs AS other WHERE other.id = jobs.team) / 2 AS z FROM jobs",
    "SELECT weight AS z FROM jobs WHERE team = 1 UNION ALL SELECT weight FROM jobs WHERE team = 2",
]


def check(cluster, has_trigger):
    statements = {f"q{index}": sql for index, sql in enumerate(STATEMENTS)}
    definitions = {name: f"-- access: public\n-- inputs: all\n{sql.lstrip('!')}" for name, sql in statements.items()}
    cluster.start(SCHEMA + ("" if has_trigger else WIDEN_SQL), definitions, {})
    device = cluster.open_device()
    for name in statements:
        device.subscribe(name)
        device.wait_for_status(name, "current")
    session = cluster.database.open_session()
    session.run_sql(RUN_QUERY_SQL + ";" + WIDEN_SQL + "UPDATE jobs SET minutes = 5000000001, stops = 40000, weight = 0.1 WHERE id = 2")
    expected = {name: parse_json(session.run_sql(f"SELECT pg_temp.run_query({format_literal(sql.lstrip('!'))})")) for name, sql in statements.items()}
    deadline = time.monotonic() + 30
    while differences := list(filter(None, (find_difference(sql, device.last_results[name], expected[name]) for name, sql in statements.items()))):
        require_promise(time.monotonic() < deadline, "\n".join(differences))
        time.sleep(0.2)


run_reproducer(check)
