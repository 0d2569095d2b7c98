"""Seeded backlogs of version-guarded edits have the verdicts of a model, for each kind of key and each spelling of the guard.

In the model, an edit is applied exactly if nobody else has written its row and no earlier edit of that row was rejected.
Each case has a table of its own, whose rows the device may lack. The device signs out before it pushes the second half of the cases.
Control: nobody else writes, and no edit violates a constraint.
"""

import os
import random

from harness import require_promise, run_reproducer

SEED = int(os.environ.get("SEED", "1"))
ROW_COUNT, EDIT_COUNT = 5, 20
SCHEMA = """
CREATE EXTENSION citext;
CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE FUNCTION require_true(value boolean, owner int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN IF value IS NOT TRUE THEN RAISE 'somebody else has edited the row'; END IF; END $$;
CREATE FUNCTION require_equal(actual int, expected int, owner int) RETURNS void LANGUAGE sql RETURN require_true(actual = expected, owner);
"""
# The type of `code`, its index, and the condition that names a row.
KEYS = [
    ("text", "CREATE UNIQUE INDEX ON {t} (code)", "{t}.code = :code"),
    ("text", "CREATE UNIQUE INDEX ON {t} (owner_id, code)", "{t}.code = :code"),
    ("text", "CREATE UNIQUE INDEX ON {t} (code)", "({t}.code, {t}.owner_id) = (:code::text, :auth_owner_id)"),
    ("citext", "CREATE UNIQUE INDEX ON {t} (code)", "{t}.code = :code::text::citext"),
    ("text COLLATE case_insensitive", "CREATE UNIQUE INDEX ON {t} (code)", "{t}.code = :code"),
    ("text", "ALTER TABLE {t} ADD UNIQUE (code) DEFERRABLE", "{t}.code = :code"),
    ("text", "CREATE UNIQUE INDEX ON {t} (code) WHERE NOT is_deleted", "{t}.code = :code AND NOT {t}.is_deleted"),
    ("varchar(20)", "CREATE UNIQUE INDEX ON {t} (lower(code))", "lower({t}.code) = lower(:code)"),
]
UPDATE = "UPDATE {t} SET body = :body, revision = revision + 1 WHERE {row}"
SPELLINGS = [UPDATE + " AND " + guard for guard in [
    "revision = :revision",
    "revision <= :revision",
    "NOT (revision > :revision)",
    "revision = :revision IS NOT FALSE",
    "(revision <> :revision) = false",
    "coalesce(revision = :revision, true)",
    "nullif(revision, :revision) IS NULL",
    "NOT (revision - :revision <> 0)",
    "(:revision::int IS NULL OR revision = :revision)",
    "next_revision = :revision::int + 1",
    "CASE revision WHEN :revision THEN true ELSE false END",
    "(revision, 1) = (:revision::int, 1)",
    "(SELECT count(*) FILTER (WHERE own.revision = :revision::int) FROM {t} AS own WHERE own.id = {t}.id) <> 0",
    "EXISTS (SELECT FROM {t} AS own WHERE own.id = {t}.id HAVING max(own.revision) = :revision::int)",
]] + [
    "UPDATE {t} SET body = :body, revision = :revision::int + 1 WHERE {row} AND revision = :revision",
    "UPDATE {t} SET body = :body, revision = greatest(revision + 1, :revision::int + 1) WHERE {row} AND revision <= :revision",
    "UPDATE {t} SET body = CASE revision WHEN :revision THEN :body::text END, revision = revision + 1 WHERE {row}",
    "UPDATE {t} SET body = CASE WHEN revision <= :revision THEN :body::text END, revision = revision + 1 WHERE {row}",
    "SELECT require_true(revision = :revision, :auth_owner_id) FROM {t} WHERE {row};\n" + UPDATE,
    "SELECT require_equal(revision, :revision, :auth_owner_id) FROM {t} WHERE {row};\n" + UPDATE,
]
UPSERT = """INSERT INTO {t} (id, owner_id, code, revision, body) VALUES (:id::int + 100, :auth_owner_id, :code, :revision, :body)
ON CONFLICT (code) DO UPDATE SET body = excluded.body, revision = {t}.revision + 1
WHERE {t}.owner_id = :auth_owner_id AND {t}.revision <= excluded.revision"""


class Case:
    def __init__(self, number, key, spelling, generator):
        self.table, self.generator = f"notes_{number}", generator
        self.is_shown = generator.random() < 0.6
        code_type, index_sql, condition = key
        self.description = f"{self.table} ({code_type}, {condition}, shown: {self.is_shown}): {spelling}"
        self.schema = f"""
            CREATE TABLE {{t}} (id int PRIMARY KEY, owner_id int NOT NULL, code {code_type} NOT NULL, revision int NOT NULL,
                body text NOT NULL CHECK (body <> ''), is_deleted boolean NOT NULL DEFAULT false,
                next_revision int GENERATED ALWAYS AS (revision + 1) STORED);
            {index_sql};
            INSERT INTO {{t}} SELECT n, 1, 'code' || n, 1, 'original' FROM generate_series(1, {ROW_COUNT}) n;""".format(t=self.table)
        owner = "{t}.owner_id = :auth_owner_id AND "
        self.mutations = {
            f"{self.table}_by_code": spelling.replace("{row}", owner + condition),
            f"{self.table}_by_id": UPDATE.replace("{row}", owner + "id = :id AND revision = :revision"),
            f"{self.table}_create": "INSERT INTO {t} (id, owner_id, code, revision, body) VALUES (:id, :auth_owner_id, :code, 1, :body)",
        }
        self.mutations = {name: ("-- unrestricted: {t}\n" * ("HAVING" in sql) + sql).format(t=self.table) for name, sql in self.mutations.items()}
        self.bodies = {row: "original" for row in range(1, ROW_COUNT + 1)}
        self.rejected_bodies, self.may_reject_more = set(), False

    def run_mutation(self, device, suffix, **arguments):
        name = f"{self.table}_{suffix}"
        device.run_mutation(name, **{key: value for key, value in arguments.items() if f":{key}" in self.mutations[name]})

    def make_edits(self, cluster, device, has_trigger, signs_out):
        generator, revisions, failed_rows = self.generator, dict.fromkeys(self.bodies, 1), set()
        mixes_keys = generator.random() < 0.5
        # Without the rows, a device cannot tell which code an id has.
        self.may_reject_more = has_trigger and mixes_keys and (signs_out or not self.is_shown)
        created_row = None
        if has_trigger:
            for row in generator.sample(sorted(self.bodies), 2):
                cluster.run_sql(f"UPDATE {self.table} SET body = 'other writer', revision = {generator.choice([2, 2, 3])} WHERE id = {row}")
                self.bodies[row] = "other writer"
                failed_rows.add(row)
            # The device creates a row whose code somebody else has taken, and then edits it.
            created_row = ROW_COUNT + 1
            cluster.run_sql(f"INSERT INTO {self.table} VALUES ({created_row}, 1, 'code{created_row}', 1, 'other writer')")
            self.run_mutation(device, "create", id=50, code=f"code{created_row}", body=f"{self.table} duplicate")
            self.rejected_bodies.add(f"{self.table} duplicate")
            self.bodies[created_row], revisions[created_row] = "other writer", 1
            failed_rows.add(created_row)
        for index in range(EDIT_COUNT):
            row, body = generator.choice(sorted(self.bodies)), f"{self.table} edit {index}"
            if has_trigger and generator.random() < 0.05:
                body = ""
                failed_rows.add(row)
            suffix = "by_id" if mixes_keys and row != created_row and generator.random() < 0.5 else "by_code"
            self.run_mutation(device, suffix, id=row, code=f"code{row}", body=body, revision=revisions[row])
            revisions[row] += 1
            if row in failed_rows:
                self.rejected_bodies.add(body)
            else:
                self.bodies[row] = body

    def find_problem(self, cluster, rejections):
        rejected = {own["args"]["body"] for own in rejections if own["mutation"] in self.mutations}
        bodies = cluster.run_sql(f"SELECT body FROM {self.table} ORDER BY id").splitlines()
        if self.rejected_bodies - rejected:
            return f"{self.description}: {sorted(self.rejected_bodies - rejected)} were not rejected"
        if not self.may_reject_more and (rejected != self.rejected_bodies or bodies != list(self.bodies.values())):
            return f"{self.description}: {sorted(rejected - self.rejected_bodies)} were rejected, and the bodies are {bodies}"


def check(cluster, has_trigger):
    generator = random.Random(SEED)
    pairs = [(key, SPELLINGS[0]) for key in KEYS] + [(generator.choice(KEYS), own) for own in SPELLINGS] + [(KEYS[0], UPSERT)]
    cases = [Case(number, key, spelling, generator) for number, (key, spelling) in enumerate(pairs * 2)]
    queries = {case.table: f"SELECT id, code, revision, body, is_deleted FROM {case.table} WHERE owner_id = :auth_owner_id ORDER BY id"
               for case in cases if case.is_shown}
    mutations = {name: sql for case in cases for name, sql in case.mutations.items()}
    cluster.start(SCHEMA + "".join(case.schema for case in cases), queries, mutations)
    device = cluster.open_device(*queries)
    for signs_out, own_cases in ((False, cases[:len(pairs)]), (True, cases[len(pairs):])):
        device.set_online(False)
        for case in own_cases:
            case.make_edits(cluster, device, has_trigger, signs_out)
        if signs_out:
            device.send_request("sign_out")
        device.restart()
        device.wait_until_settled(timeout_s=300)
    rejections = device.get_rejections()
    problems = [problem for case in cases if (problem := case.find_problem(cluster, rejections))]
    require_promise(not problems, f"{len(problems)} of {len(cases)} cases differ from the model:\n" + "\n".join(problems))


run_reproducer(check)
