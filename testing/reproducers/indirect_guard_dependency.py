"""Regression test: the edit after a rejected one overwrites another writer if its guard compares the version indirectly.

Each guard has tables of its own. The device edits two notes twice, and another writer has edited the first.
Control: nobody else writes.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes{n} (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, body text NOT NULL);
CREATE TABLE versions{n} (id int PRIMARY KEY, note_id int REFERENCES notes{n}, number int);
CREATE VIEW live{n} AS SELECT * FROM notes{n} WHERE body <> '';
CREATE VIEW renamed{n} (note_id, version) AS SELECT id, revision FROM live{n};
CREATE VIEW computed{n} AS SELECT id, revision + 1 AS next_revision FROM notes{n};
CREATE VIEW combined{n} AS SELECT id AS note_id, owner_id AS number FROM notes{n} WHERE id < 0 UNION SELECT id, revision FROM notes{n};
CREATE VIEW latest{n} AS SELECT DISTINCT ON (note_id) note_id, number FROM versions{n} ORDER BY note_id, number DESC;
CREATE VIEW counted{n} AS SELECT note_id, count(*) AS total FROM versions{n} GROUP BY note_id;
INSERT INTO notes{n} VALUES (1, 1, 1, 'original'), (2, 1, 1, 'original');
INSERT INTO versions{n} VALUES (1, 1, 1), (2, 2, 1);
"""
EDIT_SQL = """-- access: public
UPDATE notes{n} SET body = :body, revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND {guard};
INSERT INTO versions{n} VALUES (:version_id, :id, :seen::int + 1)"""
OTHER_WRITE_SQL = "UPDATE notes{n} SET body = 'other writer', revision = 2 WHERE id = 1; INSERT INTO versions{n} VALUES (3, 1, 2);"
GUARDS = [
    "EXISTS (SELECT FROM combined{n} WHERE note_id = :id AND number = :seen::int)",
    "EXISTS (SELECT FROM live{n} AS v WHERE v.id = :id AND v.revision = :seen::int)",
    "EXISTS (SELECT FROM renamed{n} WHERE note_id = :id AND version = :seen::int)",
    "(SELECT version FROM renamed{n} WHERE note_id = :id) = :seen::int",
    "EXISTS (SELECT FROM computed{n} AS v WHERE v.id = :id AND next_revision = :seen::int + 1)",
    "(SELECT count(*) FROM versions{n} WHERE note_id = :id AND number > 1) + 1 = :seen::int",
    "(SELECT count(*) FROM versions{n} WHERE note_id = notes{n}.id) <= :seen::int",
    ":seen::int IN (SELECT max(number) FROM versions{n} WHERE note_id = :id)",
    "(SELECT number FROM versions{n} WHERE note_id = :id ORDER BY number DESC LIMIT 1) = :seen::int",
    "EXISTS (SELECT FROM versions{n} WHERE note_id = :id HAVING count(*) = :seen::int)",
    "EXISTS (SELECT FROM unnest(ARRAY[:seen::int]) AS u (x) WHERE u.x = revision)",
    "EXISTS (SELECT FROM jsonb_array_elements_text(jsonb_build_array(:seen::int)) WHERE value::int = revision)",
    "revision IN (SELECT x FROM unnest(ARRAY[:seen::int]) AS x)",
    "revision IN (SELECT * FROM unnest(ARRAY[:seen::int]))",
    "EXISTS (SELECT FROM (VALUES (:seen::int)) AS u WHERE column1 = revision)",
    "EXISTS (SELECT FROM (SELECT :seen::int AS x) AS u WHERE x >= revision)",
    "EXISTS (SELECT FROM (SELECT id, revision AS x FROM notes{n}) AS u WHERE u.id = :id AND u.x = :seen::int)",
    "EXISTS (SELECT FROM (SELECT count(*) FROM versions{n} WHERE note_id = :id) AS u WHERE count = :seen::int)",
    "EXISTS (SELECT FROM unnest(ARRAY[revision]) AS u (x) WHERE x = :seen::int)",
    "EXISTS (WITH u AS (SELECT :seen::int AS x) SELECT FROM u WHERE x = revision)",
    "EXISTS (SELECT FROM generate_series(revision, :seen::int))",
    "NOT EXISTS (SELECT FROM generate_series(1, revision) OFFSET :seen::int)",
    "EXISTS (SELECT FROM latest{n} WHERE note_id = :id AND number = :seen::int)",
    "EXISTS (SELECT FROM counted{n} WHERE note_id = :id AND total = :seen::int)",
    "EXISTS (WITH u AS (SELECT * FROM notes{n}) SELECT FROM u WHERE u.id = :id AND u.revision = :seen::int)",
    "EXISTS (SELECT FROM notes{n} AS u (a, b, c) WHERE a = :id AND c = :seen::int)",
    "EXISTS (SELECT FROM notes{n} AS v JOIN (SELECT :seen::int AS revision) AS u USING (revision) WHERE v.id = :id)",
    "EXISTS (SELECT FROM (notes{n} AS v JOIN versions{n} ON note_id = v.id) WHERE v.id = :id AND v.revision = :seen::int)",
]


def check(cluster, has_trigger):
    guards = dict(enumerate(GUARDS))
    cluster.start("".join(SCHEMA.format(n=n) for n in guards), {},
                  {f"edit{n}": EDIT_SQL.format(n=n, guard=guard.format(n=n)) for n, guard in guards.items()})
    device = cluster.open_device(options=["--catalog", cluster.export_catalog()])
    device.set_online(False)
    for n in guards:
        if has_trigger:
            cluster.run_sql(OTHER_WRITE_SQL.format(n=n))
        for seen in (1, 2):
            for note_id in (1, 2):
                device.run_mutation(f"edit{n}", id=note_id, body=f"edit {seen}", seen=seen, version_id=10 * note_id + seen)
    device.set_online(True)
    device.wait_until_settled()
    problems = []
    for n, guard in guards.items():
        bodies = cluster.run_sql(f"SELECT body FROM notes{n} ORDER BY id").splitlines()
        if bodies[0] != ("other writer" if has_trigger else "edit 2") or bodies[1] != "edit 2":
            problems.append(f"{bodies} with {guard}")
    require_promise(not problems, f"{len(problems)} of {len(guards)} guards left wrong notes: " + "; ".join(problems))


run_reproducer(check)
