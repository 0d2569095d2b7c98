"""MU1: each generated statement that `muster check` accepts leaves the database as the same SQL does in psql.

The statements combine WITH, RETURNING, set operations, conditions that can fail, elements, and triggers that change a key or
the row. MUSTER_TEST_SEED selects others.
"""

import os
import random
import re
import subprocess

from database_support import list_rejection_codes, require_verdicts
from harness import require_promise, run_cases
from writes_finds_support import format_argument

SCHEMA = """
CREATE TABLE plain (code text PRIMARY KEY, owner_id int NOT NULL DEFAULT 1, amount int NOT NULL, is_open boolean NOT NULL DEFAULT true);
CREATE TABLE normalized (LIKE plain INCLUDING ALL);
CREATE TABLE adjusted (LIKE plain INCLUDING ALL);
CREATE TABLE entries (code text PRIMARY KEY, owner_id int NOT NULL DEFAULT 1, amount int);
CREATE TABLE charges (amount int);
CREATE FUNCTION lower_code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code := lower(NEW.code); RETURN NEW; END';
CREATE TRIGGER lower_code BEFORE INSERT ON normalized FOR EACH ROW EXECUTE FUNCTION lower_code();
CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE adjusted SET amount = amount + 100 WHERE code = NEW.code; RETURN NULL; END';
CREATE TRIGGER add_fee AFTER INSERT OR UPDATE ON adjusted FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION add_fee();
CREATE FUNCTION record_charge(amount int) RETURNS int LANGUAGE sql AS 'INSERT INTO charges VALUES (amount) RETURNING amount';
"""
TABLES = ["plain", "normalized", "adjusted"]
QUERIES = {"all_entries": "SELECT code FROM entries WHERE owner_id = :auth_owner_id ORDER BY code"}
STATE_SQL = " UNION ALL ".join(f"SELECT '{name}', own::text FROM {name} AS own" for name in [*TABLES, "entries", "charges"]) + " ORDER BY 1, 2"
ARGUMENTS = {"code": "b", "new_code": "New", "amount": 7, "codes": ["a", "c"], "amounts": [4, 5]}
STATEMENT_COUNT = 60
# With such a literal, the server plans the mutation's statements at each call.
DYNAMIC_GUARD = ";\nSELECT 1 FROM entries WHERE code = 'first' AND 'today'::date IS NOT NULL"


def create_condition(generator, source):
    """A condition on `target` beside one that can fail, so that the statement's guards are reordered."""
    filtered = f"SELECT code FROM {source} WHERE owner_id = :auth_owner_id AND amount + 1 > {generator.randrange(2, 7)}"
    subquery = generator.choice([
        filtered, f"SELECT code FROM {source} {generator.choice(['EXCEPT', 'INTERSECT', 'UNION'])} {filtered}",
        f"(SELECT code FROM {source}) EXCEPT ({filtered})", f"{filtered} ORDER BY code LIMIT 2",
        f"WITH chosen AS ({filtered}) SELECT code FROM chosen",
    ])
    test = generator.choice(["target.code IN", "target.code NOT IN", "target.code = ANY", "target.is_open = target.code IN", "EXISTS"])
    return f"target.owner_id = :auth_owner_id AND {test} ({subquery}) AND 100 / target.amount > 0"


def create_change(generator, table, other):
    returned = generator.choice(["amount", "amount * 2", "amount", f"(SELECT max(amount) FROM {other})", f"(SELECT max(amount) FROM {table})",
                                 "record_charge(amount)"])
    change = generator.choice([
        f"INSERT INTO {table} (code, amount) VALUES (:new_code, :amount)", f"UPDATE {table} SET amount = amount + :amount WHERE code = :code",
        f"INSERT INTO {table} (code, amount) VALUES (:code, :amount) ON CONFLICT (code) DO UPDATE SET amount = {table}.amount + 1",
    ])
    return f"{change} RETURNING code, {returned} AS amount"


def create_statement(generator):
    table, other, third = generator.sample(TABLES, 3)
    queries = [f"changed AS ({create_change(generator, table, other)})"]
    if generator.random() < 0.4:
        name = generator.choice(["chosen", "total"])
        value = generator.choice(["sum(amount)::int", "record_charge(1)", "min(amount)"])
        queries.insert(generator.randrange(2), f"{name} AS (SELECT 'a'::text AS code, {value} AS amount FROM {other})")
    source = generator.choice([query.split()[0] for query in queries])
    elements = "unnest(:codes::text[], :amounts::int[]) AS item (code, amount)"
    main = generator.choice([
        f"INSERT INTO entries (code, amount) SELECT code, amount FROM {source}",
        f"INSERT INTO entries (code, amount) SELECT code, amount FROM {source} ON CONFLICT DO NOTHING",
        f"INSERT INTO entries (code, amount) SELECT item.code, item.amount + own.amount FROM {source} AS own, {elements}",
        f"UPDATE entries SET amount = own.amount FROM {source} AS own WHERE entries.code = 'first'",
        f"UPDATE entries SET amount = (WITH {source} AS (SELECT 55 AS amount) SELECT amount FROM {source}) + (SELECT amount FROM changed)",
        f"UPDATE entries SET amount = (WITH {other} AS (SELECT 55 AS amount) SELECT max(amount) FROM {source})",
        f"SELECT * FROM {source}",
    ])
    return generator.choice([
        f"WITH {', '.join(queries)} {main}", f"WITH {', '.join(queries)} {main}", create_change(generator, table, other),
        f"DELETE FROM {third} AS target WHERE {create_condition(generator, other)}",
        f"UPDATE plain AS target SET amount = 0 WHERE {create_condition(generator, other)}",
        "INSERT INTO entries (code, amount) SELECT unnest(:codes::text[]), 1 + unnest(:amounts::int[])",
    ])


def list_accepted(cluster, mutations):
    directory = cluster.write_application(QUERIES, mutations)
    output = subprocess.run(["muster", "check", directory, "--database-url", cluster.database.url], capture_output=True, text=True, check=False)
    errors = " ".join(line for line in (output.stdout + output.stderr).splitlines() if ": error: " in line)
    return {name: sql for name, sql in mutations.items() if name not in re.findall(r"\w+", errors)}


def check_statements(cluster, seed):
    generator = random.Random(seed + 100 * int(os.environ.get("MUSTER_TEST_SEED", "0")))
    cluster.start_database(SCHEMA)
    mutations = {f"write_{index}": f"-- access: public\n{create_statement(generator)}{generator.choice(['', DYNAMIC_GUARD])}"
                 for index in range(STATEMENT_COUNT)}
    accepted = list_accepted(cluster, mutations)
    assert len(accepted) > STATEMENT_COUNT // 2, f"only {len(accepted)} of {STATEMENT_COUNT} statements are accepted"
    cluster.deploy_application(QUERIES, accepted)
    cluster.start_node()
    device = cluster.open_device(*QUERIES)
    # The second round runs after a change of the columns.
    for index, (name, sql) in enumerate([*accepted.items()] * 2):
        if index == len(accepted):
            cluster.run_sql("".join(f"ALTER TABLE {table} ADD note text, ALTER amount TYPE bigint;" for table in TABLES))
        rows = [f"INSERT INTO {table} VALUES ('{code}', 1, {generator.randrange(1, 8)}, {generator.random() < 0.5});" for table in TABLES for code in "abcde"]
        cluster.run_sql(f"SET session_replication_role = replica; BEGIN; {''.join(f'DELETE FROM {table};' for table in [*TABLES, 'entries', 'charges'])}"
                        f"INSERT INTO entries VALUES ('first', 1, 0); {''.join(rows)} COMMIT")
        direct_sql = re.sub(r"(?<![:\w]):([a-z_]+)", lambda match: format_argument({"auth_owner_id": 1, **ARGUMENTS}[match[1]]), sql)
        expected = cluster.run_sql(f"BEGIN;\n\\o /dev/null\n{direct_sql};\n\\o\n{STATE_SQL}; ROLLBACK").splitlines()
        device.run_mutation(name, **{key: value for key, value in ARGUMENTS.items() if re.search(rf":{key}\b", sql)})
        require_verdicts(device)
        difference = set(cluster.run_sql(STATE_SQL).splitlines()) ^ set(expected)
        require_promise(not difference, f"{sql}\ndiffers from psql in {sorted(difference)}; the rejections are {list_rejection_codes(device)}")
    return f"({len(accepted)} of {STATEMENT_COUNT} are accepted)"


def first_seed(cluster, _has_trigger):
    return check_statements(cluster, 1)


def second_seed(cluster, _has_trigger):
    return check_statements(cluster, 2)


run_cases(first_seed, second_seed)
