"""A pending write of a device that has changed its key is not confirmed against the unfinished copy of a move.

Control: no move runs, so the write is rejected and reported.
"""

import time

from harness import poll_until, require_promise, run_reproducer
from key_move_support import start_move
from shards_finds_support import open_shard_device, start_two_shards

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL, owner_id int, title text, priority int);
CREATE TABLE visits (id int PRIMARY KEY, region_id int NOT NULL)"""
LAYOUT = 'key = { jobs = "region_id", visits = "region_id" }'
QUERIES = {"jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    shard_set, source, target = start_two_shards(cluster, SCHEMA, LAYOUT, QUERIES, MUTATIONS, has_nodes=True)
    source.run_sql("INSERT INTO jobs VALUES (1, 1, 1, 'seed'); INSERT INTO visits VALUES (1, 1)")
    device = open_shard_device(shard_set, 1, 1, "jobs")
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="edited")
    # The lock only extends the copy, as a large table does.
    session = target.database.open_session()
    session.run_sql("BEGIN; LOCK visits IN SHARE MODE")
    if has_trigger:
        process = start_move(shard_set)
        target.wait_for_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'visits'::regclass", "t")
    device.send_request("set_token", token=shard_set.create_token(1, 3))
    device.set_online(True)
    poll_until(lambda: not device.get_status()["pending_write_count"], 10)
    source.run_sql("UPDATE jobs SET priority = 5 WHERE id = 1")
    session.run_sql("COMMIT")
    if has_trigger:
        output = process.communicate(timeout=120)[1]
        assert process.returncode == 0, output
    time.sleep(5)
    titles = [shard.run_sql("SELECT title FROM jobs WHERE id = 1") for shard in shard_set.shards]
    verdict = device.send_request("get_verdict", mutation_id=1)["verdict"]
    require_promise(verdict != "applied" or "edited" in titles, f"the verdict is {verdict}, and the shards have the titles {titles}")


run_reproducer(check)
