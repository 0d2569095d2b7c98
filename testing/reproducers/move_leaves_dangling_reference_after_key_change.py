"""A move leaves no dangling reference if a referenced row under `[key]` loses the key after the comparison.

Control: the UPDATE precedes the move, which fails.
"""

import time

from harness import require_promise, run_reproducer
from key_move_support import start_move
from shards_finds_support import is_sql_accepted, open_shard_device, start_two_shards

SCHEMA = """CREATE TABLE sites (id int PRIMARY KEY, region_id int NOT NULL, name text);
CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL, site_id int NOT NULL REFERENCES sites, title text);
CREATE TABLE visits (id int PRIMARY KEY, region_id int NOT NULL)"""
LAYOUT = 'key = { jobs = "region_id", sites = "region_id", visits = "region_id" }'
QUERIES = {"jobs": "SELECT jobs.id, name FROM jobs JOIN sites ON sites.id = site_id WHERE jobs.region_id = :auth_region_id ORDER BY jobs.id"}
REASSIGN_SQL = "UPDATE sites SET region_id = 2 WHERE id = 7"


def check(cluster, has_trigger):
    shard_set, source, target = start_two_shards(cluster, SCHEMA, LAYOUT, QUERIES, has_nodes=True)
    source.run_sql("INSERT INTO sites VALUES (7, 1), (8, 1); INSERT INTO jobs VALUES (1, 1, 7), (2, 1, 8); INSERT INTO visits VALUES (1, 1)")
    device = open_shard_device(shard_set, 1, 1, "jobs")
    if not has_trigger:
        source.run_sql(REASSIGN_SQL)
    # The lock and the open writer only extend the time between the comparison and the switch, as a large table does.
    target_session, writer_session = target.database.open_session(), source.database.open_session()
    target_session.run_sql("BEGIN; LOCK visits IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'visits'::regclass", "t")
    writer_session.run_sql("BEGIN; UPDATE visits SET id = id")
    target_session.run_sql("COMMIT")
    if any("writes rows of the key" in line for line in process.stderr):
        is_sql_accepted(source, REASSIGN_SQL)
    writer_session.run_sql("COMMIT")
    process.communicate(timeout=120)
    time.sleep(5)
    dangling_ids = target.run_sql("SELECT id FROM jobs WHERE site_id NOT IN (SELECT id FROM sites)")
    require_promise(process.returncode != 0 or not dangling_ids,
                    f"the move has succeeded, the target lacks the site of job {dangling_ids}, and the device shows {device.get_ids('jobs')} of [1, 2]")


run_reproducer(check)
