"""Regression test: after a write of a list's items is rejected, only a guard that reads that list is `dependency_rejected`.

The guards read through views and WITH queries that lack the items' key. Each pair of a write and a guard has its own
schema. Another writer does to list 1 what the rejected write would have done, so that its guard passes by accident.
Control: no write is rejected, and nobody else writes.
"""

import itertools

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE SCHEMA {s};
CREATE TABLE {s}.lists (id int PRIMARY KEY, state text CHECK (state <> ''));
CREATE TABLE {s}.items (id int PRIMARY KEY, code text UNIQUE, owner_id int NOT NULL, list_id int NOT NULL, size int NOT NULL);
CREATE VIEW {s}.totals AS SELECT list_id, sum(size) AS total FROM {s}.items WHERE code NOT LIKE '%!' GROUP BY list_id;
CREATE VIEW {s}.summaries AS SELECT l.id, (SELECT total FROM {s}.totals AS "T" WHERE list_id = l.id) FROM {s}.lists AS l;
CREATE VIEW {s}.joined AS SELECT l.id, sum(i.size) AS total FROM {s}.lists AS l LEFT JOIN {s}.items AS i ON list_id = l.id GROUP BY l.id;
CREATE VIEW {s}.windows AS SELECT DISTINCT list_id, sum(size) OVER (PARTITION BY list_id) AS total FROM {s}.items;
INSERT INTO {s}.lists VALUES (1, 'open'), (2, 'open'), (3, 'open');
INSERT INTO {s}.items SELECT n, 'code' || n, 1, (n + 1) / 2, 1 FROM generate_series(1, 4) AS n;
"""
# The write, its arguments, what the other writer does, and the total of list 1 after either.
WRITES = [
    ("INSERT INTO {s}.items VALUES (:id, 'new', 1, :list_id, 1)", {"id": 5, "list_id": 1}, "INSERT INTO {s}.items VALUES (6, 'other', 1, 1, 1)", 3),
    ("DELETE FROM {s}.items WHERE id = :id", {"id": 1}, "DELETE FROM {s}.items WHERE id = 2", 1),
    ("UPDATE {s}.items SET size = 2 WHERE id = :id", {"id": 1},
     "UPDATE {s}.items SET list_id = 3 WHERE id = 1; UPDATE {s}.items SET size = 3 WHERE id = 2", 3),
    ("UPDATE {s}.items SET size = 2 WHERE code = :code", {"code": "code1"},
     "DELETE FROM {s}.items WHERE id = 1; UPDATE {s}.items SET size = 3 WHERE id = 2", 3),
]
GUARDS = [
    "(SELECT total FROM {s}.totals WHERE list_id = :id) = :seen::int",
    "EXISTS (SELECT FROM {s}.totals WHERE list_id = lists.id AND total = :seen::int)",
    "NOT EXISTS (SELECT FROM {s}.summaries AS v WHERE v.id = :id AND total <> :seen::int)",
    "(SELECT total FROM {s}.joined WHERE joined.id = lists.id) <= :seen::int",
    ":seen::int IN (SELECT total FROM {s}.windows WHERE list_id = :id)",
    "(WITH own AS (SELECT size FROM {s}.items WHERE list_id = :id) SELECT sum(size) FROM own) = :seen::int",
    """EXISTS (WITH items AS (SELECT list_id, sum(size) AS total FROM {s}.items GROUP BY list_id)
               SELECT FROM items WHERE list_id = :id AND total = :seen::int)""",
]


def check(cluster, has_trigger):
    cases = {f"case{number}": pair for number, pair in enumerate(itertools.product(WRITES, GUARDS))}
    mutations = {}
    for s, ((write_sql, *_), guard) in cases.items():
        mutations[f"change_{s}"] = f"-- access: public\n{write_sql.format(s=s)};\nUPDATE {s}.lists SET state = :state WHERE id = :other_id"
        mutations[f"close_{s}"] = f"-- access: public\nUPDATE {s}.lists SET state = 'closed' WHERE id = :id AND {guard.format(s=s)}"
    queries = {s: f"SELECT id, code, list_id, size FROM {s}.items WHERE owner_id = :auth_owner_id ORDER BY id" for s in cases}
    cluster.start("".join(SCHEMA.format(s=s) for s in cases), queries, mutations)
    device = cluster.open_device(*queries)
    device.set_online(False)
    if has_trigger:
        cluster.run_sql(";".join(write[2].format(s=s) for s, (write, _) in cases.items()))
    for s, ((_, arguments, _, total), _) in cases.items():
        device.run_mutation(f"change_{s}", state="" if has_trigger else "open", other_id=3, **arguments)
        device.run_mutation(f"close_{s}", id=1, seen=total)
        device.run_mutation(f"close_{s}", id=2, seen=2)
    device.set_online(True)
    device.wait_until_settled(timeout_s=120)
    expected = ["open" if has_trigger else "closed", "closed"]
    problems = [f"{states} after {write[0]} with {guard}" for s, (write, guard) in cases.items()
                if (states := cluster.run_sql(f"SELECT state FROM {s}.lists WHERE id < 3 ORDER BY id").split()) != expected]
    require_promise(not problems, f"{len(problems)} of {len(cases)} cases differ from {expected}:\n" + "\n".join(problems))


run_reproducer(check)
