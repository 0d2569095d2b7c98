"""P2, P4, QU12: under seeded random writes, migrations, settings and stalls, each re-executed query equals PostgreSQL's result.

It may have an error only from a migration that changes what it means until the next deployment. MUSTER_TEST_SEED selects other histories.
Control: only the writes.
"""

import os
import random
import signal
import time
from contextlib import suppress
from decimal import Decimal, InvalidOperation

from database_support import require_within
from harness import require_promise, run_reproducer
from operator_support import run_muster
from record_finds_support import signal_postgres

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL, code char(4) NOT NULL DEFAULT 'ab', title varchar(20) NOT NULL DEFAULT 'pump');
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL, size smallint NOT NULL DEFAULT 1,
                    due_at timestamptz NOT NULL DEFAULT '2030-01-02 20:00Z');
CREATE TABLE holds (item_id int PRIMARY KEY REFERENCES items ON DELETE CASCADE);
INSERT INTO projects SELECT n, 1 + n % 2 FROM generate_series(1, 4) n;
INSERT INTO items SELECT n, 1 + n % 4, n FROM generate_series(1, 16) n;
CREATE VIEW open_items AS SELECT id, project_id, amount FROM items WHERE amount > 2;
CREATE FUNCTION get_total(key int) RETURNS numeric STABLE LANGUAGE sql AS 'SELECT sum(amount) FROM items WHERE project_id = key';
CREATE FUNCTION count_holds() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM holds); END';
"""
ACCESS = "link: projects.id -> items.project_id\nlink: items.id -> holds.item_id\nfunction: count_holds reads holds"
OWN = "owner_id = :auth_owner_id"
OWN_ITEMS = f"FROM projects p JOIN items i ON i.project_id = p.id WHERE {OWN}"
STATEMENTS = [
    f"SELECT sum(amount) AS value {OWN_ITEMS} GROUP BY ROLLUP (p.id)",
    f"SELECT max(size) * 2 AS value {OWN_ITEMS} GROUP BY CUBE (p.id)",
    f"SELECT i.amount AS value FROM projects p JOIN open_items i ON i.project_id = p.id WHERE {OWN}",
    f"SELECT get_total(id) AS value FROM projects WHERE {OWN}",
    f"SELECT id + count_holds() AS value FROM projects WHERE {OWN}",
    f"SELECT concat(due_at, ' ', due_at - '2030-01-01Z') AS value {OWN_ITEMS} ORDER BY amount, i.id LIMIT 3",
    f"SELECT to_jsonb(p)::text AS value FROM projects p WHERE {OWN} ORDER BY title",
    f"SELECT title AS value FROM projects WHERE {OWN} AND code = :code::bpchar ORDER BY id",
    f"SELECT i.id AS value {OWN_ITEMS} EXCEPT SELECT item_id FROM holds WHERE item_id IN (SELECT i.id {OWN_ITEMS})",
]
QUERIES = {f"query{index}": sql for index, sql in enumerate(STATEMENTS)}
# Each takes a random number, and the index of its step.
WRITES = [
    "UPDATE items SET amount = amount + 1.3, size = size + 1 WHERE id % 3 = {0} % 3",
    "UPDATE projects SET title = 'title {1}' WHERE id % 3 = {0} % 3",
    "UPDATE projects SET owner_id = 3 - owner_id WHERE id = 1 + {0} % 4",
    "INSERT INTO items (id, project_id, amount) VALUES (100 + {1}, 1 + {0} % 4, {0} % 9)",
    "DELETE FROM items WHERE id = {0} % 16",
    "INSERT INTO holds SELECT id FROM items WHERE id % 5 = {0} % 5 ON CONFLICT DO NOTHING",
    "TRUNCATE holds",
]
HARMLESS_MIGRATIONS = [
    "ALTER TABLE projects ADD note_{1} int DEFAULT 0",
    "ALTER TABLE projects ALTER title TYPE varchar(1{1})",
    "ALTER TABLE items ADD extra_{1} text; CREATE INDEX ON items (amount)",
    "VACUUM FULL items",
]
MIGRATIONS = [
    "CREATE OR REPLACE VIEW open_items AS SELECT id, project_id, amount FROM items WHERE id > {0} % 9 AND NOT EXISTS (SELECT FROM holds WHERE item_id = id)",
    "CREATE OR REPLACE FUNCTION get_total(key int) RETURNS numeric STABLE LANGUAGE sql AS 'SELECT max(amount) + {0} FROM items WHERE project_id = key'",
    """BEGIN; DROP VIEW open_items; ALTER TABLE items ALTER amount TYPE numeric(8, 1);
       CREATE VIEW open_items AS SELECT id, project_id, amount FROM items WHERE amount > 2; COMMIT""",
    "ALTER TABLE items ALTER size TYPE numeric(8, 2)",
]
SETTINGS = ["TimeZone = 'Asia/Tokyo'", "TimeZone = 'America/Lima'", "DateStyle = 'SQL, DMY'", "IntervalStyle = iso_8601"]
STALL_S = 1.2
STEP_KINDS = ["write", "harmless", "harmless", "migration", "migration", "migration", "setting", "setting", "stall", "stall"]


def normalize_value(value):
    with suppress(InvalidOperation):
        return format(Decimal(str(value)).normalize(), "f")
    return str(value)


def compare_results(cluster, device, is_error_allowed, history):
    device.wait_for_commits()
    selects = [f"SELECT '{name}', coalesce(value::text, 'None') FROM ({sql}) AS result;" for name, sql in QUERIES.items()]
    lines = cluster.run_sql("".join(selects).replace(":auth_owner_id", "1").replace(":code", "'ab'")).splitlines()
    for name, sql in QUERIES.items():
        result = device.last_results[name]
        expected = sorted(normalize_value(line.split("|", 1)[1]) for line in lines if line.startswith(f"{name}|"))
        actual = result.get("message") or sorted(normalize_value(row["value"]) for row in result["rows"])
        require_promise(actual == expected or is_error_allowed and result["status"] == "error",
                        f"{sql} is {result['status']} with {actual}; expected {expected} after {history[-4:]}")


def write_rows(cluster, generator, history):
    history.append(generator.choice(WRITES).format(generator.randrange(1000), len(history)))
    columns = cluster.run_sql("SELECT attname FROM pg_attribute WHERE attrelid = 'projects'::regclass AND attname LIKE 'note%'").split()
    cluster.run_sql(history[-1] + "".join(f"; UPDATE projects SET {name} = {name} + 1" for name in columns[-1:]))


def stall_runs(cluster, generator, history):
    history.append(generator.choice(["PostgreSQL is paused", "the node is paused", "a table is locked"]))
    if history[-1] == "a table is locked":
        cluster.run_sql(f"UPDATE items SET size = size + 1; BEGIN; LOCK items; UPDATE items SET size = size + 1; SELECT pg_sleep({STALL_S}); COMMIT")
        return
    send_signal = cluster.nodes[0].process.send_signal if "node" in history[-1] else lambda number: signal_postgres(cluster.database, number)
    cluster.run_sql("UPDATE items SET size = size + 1")
    try:
        send_signal(signal.SIGSTOP)
        time.sleep(STALL_S)
    finally:
        send_signal(signal.SIGCONT)


def check(cluster, has_trigger):
    generator, history = random.Random(int(os.environ.get("MUSTER_TEST_SEED", "1"))), []
    cluster.access = ACCESS
    cluster.start(SCHEMA, QUERIES, {})
    device = cluster.open_device()
    for name, sql in QUERIES.items():
        device.subscribe(name, **({"code": "ab"} if ":code" in sql else {}))
    compare_results(cluster, device, False, history)
    for kind in generator.sample(STEP_KINDS, len(STEP_KINDS)) if has_trigger else ["write"] * 3:
        if kind in ("harmless", "migration"):
            sql = generator.choice(MIGRATIONS if kind == "migration" else HARMLESS_MIGRATIONS)
            history.append(sql.format(generator.randrange(1000), 100 + len(history)))
            cluster.run_sql(history[-1])
            cluster.wait_for_nodes()
            compare_results(cluster, device, kind == "migration", history)
        elif kind == "setting":
            history.append(f"ALTER DATABASE postgres SET {generator.choice(SETTINGS)}")
            cluster.run_sql(history[-1])
        elif kind == "stall":
            stall_runs(cluster, generator, history)
        if kind == "migration":
            write_rows(cluster, generator, history)
            compare_results(cluster, device, True, history)
        if kind in ("migration", "setting"):
            history.append("muster deploy")
            run_muster(cluster, "deploy", cluster.directory / "app", "--keep-old")
            cluster.wait_for_nodes()
            device.restart()
            wait_for_recovery(device)
            compare_results(cluster, device, False, history)
        write_rows(cluster, generator, history)
        compare_results(cluster, device, False, history)


def wait_for_recovery(device):
    require_within(lambda: all(result["status"] == "current" for result in device.last_results.values()),
                   lambda: f"the deployment has not recovered {[result for result in device.last_results.values() if result['status'] != 'current']}")


run_reproducer(check)
