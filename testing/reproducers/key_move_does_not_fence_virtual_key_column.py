"""After the switch, the old shard refuses a write of the key whose key column is a virtual generated column.

Needs PostgreSQL 18 in MUSTER_NEWEST_POSTGRES_BIN. Control: the column is STORED.
"""

from harness import require_promise, run_reproducer, use_newest_postgres
from operator_support import ShardSet

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL);
CREATE TABLE events (id int PRIMARY KEY, payload jsonb NOT NULL, region_id int GENERATED ALWAYS AS ((payload ->> 'region')::int) {});
"""
LAYOUT = 'key = { jobs = "region_id", events = "region_id" }'
QUERIES = {"jobs": "SELECT id FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
INSERT_SQL = """INSERT INTO events (id, payload) VALUES ({}, '{{"region": 1}}')"""
IDS_SQL = "SELECT coalesce(array_agg(id ORDER BY id), '{}') FROM events"


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA.format("" if has_trigger else "STORED"), QUERIES, {}, LAYOUT)
    source, target = shard_set.add_shard(), shard_set.add_shard()
    source.run_sql(INSERT_SQL.format(1))
    shard_set.run_command("assign", 1, 0)
    shard_set.run_command("move", 1, 1)
    try:
        source.run_sql(INSERT_SQL.format(2))
    except AssertionError as error:
        assert "has moved to another shard" in str(error), error
        return "(the old shard refused the write)"
    shard_set.run_command("purge", 1)
    require_promise(False, f"the old shard committed event 2 after the switch; after purge it has the events {source.run_sql(IDS_SQL)}, "
                           f"and the new shard has {target.run_sql(IDS_SQL)}")


use_newest_postgres()
run_reproducer(check)
