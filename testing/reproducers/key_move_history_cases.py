"""Key 1 of a generated schema moves under SQL writers, kills and a restore. Every committed row then exists once, or the move is refused.

A third database runs each transaction that the old shard has committed. MOVE_SEED_COUNT sets the number of histories.
The controls are the same runs.
"""

import os
import random

from harness import require_promise, run_cases
from key_move_support import start_move
from operator_support import create_base_backup, restore_base_backup
from shards_finds_support import is_sql_accepted, start_two_shards, try_shard_command

LAYOUT = """shared = ["depots"]
key = { depots = "region_id", jobs = "region_id", sites = "region_id", visits = "region_id" }
reference = { tasks = "job_id", notes = "task_id", stock = "depot_id" }"""
QUERIES = {"visits": "SELECT id FROM visits WHERE region_id = :auth_region_id ORDER BY id"}
ROWS_SQL = " UNION ALL ".join(f"SELECT '{name}' || own::text FROM {name} AS own" for name in ("jobs", "tasks", "notes", "sites", "stock"))
JOB_COUNT = 12
SEED_SQL = f"""INSERT INTO visits VALUES (1, 1); INSERT INTO stock VALUES (1, 0), (2, 0);
INSERT INTO sites SELECT id, id % 2 + 1 FROM generate_series(0, 5) AS id;
INSERT INTO jobs (id, area) SELECT id, id % 2 + 1 FROM generate_series(1, {JOB_COUNT}) AS id;
INSERT INTO tasks SELECT id, id, area FROM jobs; INSERT INTO notes SELECT id, id, id FROM tasks"""
# `{new}` is an unused id, `{job}` and `{other}` are ids of the first jobs, and `{area}` is 1 or 2.
WRITES = [
    "INSERT INTO jobs (id, area) VALUES ({new}, {area}); INSERT INTO tasks VALUES ({new}, {new}, {area}); INSERT INTO notes VALUES ({new}, {new}, {new})",
    "INSERT INTO notes VALUES ({new}, {new}, {new}); INSERT INTO tasks VALUES ({new}, {new}, {area}); INSERT INTO jobs (id, area) VALUES ({new}, {area})",
    "UPDATE notes SET number = {new} WHERE id = {job}",
    "UPDATE notes SET task_id = {other} WHERE id = {job}",
    "UPDATE tasks SET (job_id, area) = (SELECT id, area FROM jobs WHERE id = {other}) WHERE id = {job}",
    "UPDATE jobs SET area = 3 - area WHERE id = {job}",
    "DELETE FROM jobs WHERE id = {job}; INSERT INTO jobs (id, area) VALUES ({job}, {area})",
    "WITH old AS (DELETE FROM jobs WHERE id = {job} RETURNING *) INSERT INTO jobs (id, area) SELECT id, 3 - area FROM old",
    "DELETE FROM tasks WHERE id = {job}; INSERT INTO tasks SELECT {job}, id, area FROM jobs WHERE id = {other}",
    "DELETE FROM jobs WHERE id = {job}; UPDATE tasks SET (job_id, area) = (SELECT id, area FROM jobs WHERE id = {other}) WHERE job_id = {job}",
    "DELETE FROM notes WHERE task_id = {job}; DELETE FROM tasks WHERE id = {job}",
    "UPDATE jobs SET site_id = (SELECT min(id) FROM sites WHERE region_id = area) WHERE id = {job}",
    "UPDATE sites SET region_id = {area} WHERE id = {job}",
    "UPDATE stock SET amount = amount + 1 WHERE depot_id = {area}",
]


def create_schema(generator):
    """The column `area` of a job is its key."""
    is_partitioned = generator.random() < 0.4
    job_timing, task_timing, number_timing = (generator.choice(["", "DEFERRABLE INITIALLY DEFERRED", "DEFERRABLE INITIALLY DEFERRED"]) for _ in range(3))
    jobs = f"""CREATE TABLE jobs (id int, area int NOT NULL, region_id int GENERATED ALWAYS AS (area) STORED, site_id int REFERENCES sites,
        PRIMARY KEY (id{", area" * is_partitioned}))"""
    if is_partitioned:
        jobs += " PARTITION BY LIST (area); CREATE TABLE first_jobs PARTITION OF jobs FOR VALUES IN (1); CREATE TABLE other_jobs PARTITION OF jobs DEFAULT"
    return f"""CREATE TABLE visits (id int PRIMARY KEY, region_id int NOT NULL); CREATE TABLE sites (LIKE visits INCLUDING ALL);
        CREATE TABLE depots (LIKE visits INCLUDING ALL); INSERT INTO depots VALUES (1, 1), (2, 2);
        CREATE TABLE stock (depot_id int PRIMARY KEY REFERENCES depots, amount int); {jobs};
        CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL, area int NOT NULL, FOREIGN KEY (job_id{", area" * is_partitioned})
                            REFERENCES jobs ON UPDATE CASCADE {generator.choice(["", "ON DELETE CASCADE"])} {job_timing});
        CREATE TABLE notes (id int PRIMARY KEY, task_id int NOT NULL REFERENCES tasks {task_timing}, number int UNIQUE {number_timing})"""


def run_history(cluster, seed):
    generator = random.Random(seed)
    schema, new_ids = create_schema(generator), iter(range(100, 10000))
    shard_set, source, target = start_two_shards(cluster, schema, LAYOUT, QUERIES)
    cluster.start_database(schema)
    for database in (source, cluster):
        database.run_sql(SEED_SQL)
    backup_directory = create_base_backup(target) if generator.random() < 0.3 else None

    def write_rows(count):
        for _ in range(count):
            job, other = generator.sample(range(1, JOB_COUNT + 1), 2)
            sql = f"BEGIN; {generator.choice(WRITES).format(new=next(new_ids), job=job, other=other, area=generator.randint(1, 2))}; COMMIT"
            if is_sql_accepted(source, sql):
                cluster.run_sql(sql)

    # The lock and the open writer hold the move before its copy, and then before its switch.
    target_session, writer_session = target.database.open_session(), source.database.open_session()
    target_session.run_sql("BEGIN; LOCK notes IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'notes'::regclass", "t")
    writer_session.run_sql("BEGIN; UPDATE visits SET id = id")
    target_session.run_sql("COMMIT")
    write_rows(5)
    if generator.random() < 0.5 or backup_directory:
        process.kill()
        write_rows(5)
        if backup_directory:
            target.nodes.clear()
            restore_base_backup(target, backup_directory)
        process = start_move(shard_set)
    any("writes rows of the key" in line for line in process.stderr)
    write_rows(20)
    is_sql_accepted(target, "UPDATE stock SET amount = amount + 1000")
    writer_session.run_sql("COMMIT")
    output = process.communicate(timeout=120)[1]
    write_rows(15)
    if process.returncode == 0:
        if is_sql_accepted(source, "UPDATE depots SET region_id = 1"):
            target.run_sql("UPDATE depots SET region_id = 1")
        result = try_shard_command(shard_set, "purge", 1)
    else:
        require_promise("refers by jobs_site_id_fkey" in output or not output, f"the move has failed without a reason: {output}")
        result = try_shard_command(shard_set, "cancel", 1)
    require_promise(result.returncode == 0 or "has not moved, and refers by jobs_site_id_fkey" in result.stderr, result.stderr)
    expected, source_rows, target_rows = (database.run_sql(ROWS_SQL).splitlines() for database in (cluster, source, target))
    actual = target_rows + source_rows if result.returncode == 0 else set(target_rows + source_rows)
    require_promise(sorted(actual) == sorted(expected), f"lost: {set(expected) - set(actual)}, wrong: {set(actual) - set(expected)}, of {len(actual)} rows")
    dangling_sql = """SELECT count(*) FROM (SELECT FROM notes WHERE task_id NOT IN (SELECT id FROM tasks) UNION ALL
        SELECT FROM tasks WHERE job_id NOT IN (SELECT id FROM jobs) UNION ALL SELECT FROM jobs WHERE site_id NOT IN (SELECT id FROM sites)) AS own"""
    require_promise(source.run_sql(dangling_sql) == target.run_sql(dangling_sql) == "0", "a reference dangles")
    return f"({'moved' if process.returncode == 0 else 'refused'}, {len(expected)} rows)"


def create_case(seed):
    def case(cluster, _):
        return run_history(cluster, seed)

    case.__name__ = f"seed_{seed}"
    return case


run_cases(*map(create_case, range(int(os.environ.get("MOVE_SEED_COUNT", "8")))))
